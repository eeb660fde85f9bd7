#include "store/folder_tier.hpp"

#include <fmt/format.h>

#include <memory>
#include <utility>

#include "store/spare_memory.hpp"
#include "store/wording.hpp"

namespace tocsin::store {

FolderTier::~FolderTier() {
  if (!is_proved_shared_ && tickets_.empty()) return;
  run("remove a checkpoint from", [drafts = drafts_](const ImageFiles& files, Disk::Access&) {
    files.remove_if([&](const std::string& subfolder) { return subfolder == drafts; });
    return Reply{};
  });
}

namespace {

// Leaves out the nodes that joined after `self`, which may have yet to make their locks. Each of
// those checks the folder when it first writes there.
std::vector<NodeId> nodes_with_locks(const View& view, NodeId self) {
  const std::size_t admitted_count = view.number() - view.evicted().size();
  const NodeId last = std::max(self, node_at(view.node_count() - admitted_count - 1));
  return {view.live().begin(), std::ranges::upper_bound(view.live(), last)};
}

}  // namespace

void FolderTier::reserve(std::uint64_t ticket, const Reserve& request, const Responder& respond) {
  if (tickets_.empty()) remove_useless();
  tickets_.insert(ticket);
  const auto task = [ticket, request, drafts = drafts_, job = disk_.user().job,
                     unproved = is_proved_shared_ ? std::vector<NodeId>()
                                                  : nodes_with_locks(context_.view, context_.self)](
                        const ImageFiles& files, Disk::Access&) {
    if (!unproved.empty()) files.check_shared_by(job, unproved);
    return Reply{{.ticket = ticket}, files.make_draft(drafts, ticket, request.node_image_bytes)};
  };
  run("write a checkpoint to", task, [this, ticket, respond](Reply reply) {
    if (reply.file) {
      is_proved_shared_ = true;
      context_.commit.merge({.folder_takes_images = true});
    } else {
      tickets_.erase(ticket);
    }
    respond(std::move(reply));
  });
}

void FolderTier::publish(const Publish& request, const Responder& respond) {
  const auto task = [request, drafts = drafts_](const ImageFiles& files, Disk::Access& access) {
    access.bytes_left = static_cast<std::int64_t>(request.size);
    const auto on_read = [&](std::uint64_t bytes) {
      if (access.thread.stop_requested()) throw Error("the job is over");
      access.folder.note_progress(bytes);
    };
    return Reply{
        {.checksum = files.seal(drafts, request.ticket, request.key, request.size, on_read)}};
  };
  written_.insert(request.key);
  // The flush writes only a few lists, and until it has, the older images take up room.
  context_.commit.merge({.flush_requested = request.key.version});
  run("write a checkpoint to", task, [this, request, respond](Reply reply) {
    if (!reply.response.failure_text.empty()) {
      release(request.ticket);
      return respond(std::move(reply));
    }
    tickets_.erase(request.ticket);
    if (context_.watermarks().is_abandoned(request.key.version)) return respond({});
    try {
      const ShardInfo::Original file{request.size, reply.response.checksum};
      context_.holdings.add(
          {{request.key, 0, checksum({}), request.summary, file}, context_.buffers.take(0)});
    } catch (const NoRoom& problem) {
      return respond({{.failure_text = problem.on(context_.self)}});
    }
    respond({});
  });
}

void FolderTier::release(std::uint64_t ticket) {
  if (tickets_.erase(ticket) == 0) return;
  run("remove a checkpoint from",
      [ticket, drafts = drafts_](const ImageFiles& files, Disk::Access&) {
        files.remove(drafts, ticket);
        return Reply{};
      });
}

// To restore more than fits would have the kernel kill this node, and then the next heir.
void FolderTier::fetch(const ShardInfo& info, const Responder& respond) {
  const auto task = [key = info.key, file = *info.original, total = count_restored(info)](
                        const ImageFiles& files, Disk::Access&) {
    if (const std::int64_t limit = memory_limit(); limit > 0 && std::cmp_greater(total, limit)) {
      throw Error(fmt::format(
          "it has {} of memory, and the ranks that it is to run need {} or more\n"
          "Run the same command again, on enough hosts. More --spare-nodes would prevent this.",
          describe_size(limit), describe_size(total)));
    }
    return Reply{{.size = file.size, .checksum = file.checksum}, files.find(key, file.size)};
  };
  run("read a checkpoint from", task, respond);
}

// Returns the size of all the images that this rollback has asked for here.
std::uint64_t FolderTier::count_restored(const ShardInfo& info) {
  const Stamp rollback = context_.watermarks().rollback.next;
  if (std::exchange(rollback_, rollback) != rollback) restored_sizes_.clear();
  restored_sizes_[info.key.number] = info.original->size;
  std::uint64_t total = 0;
  for (const auto& [shard, size] : restored_sizes_) total += size;
  return total;
}

void FolderTier::advance() {
  const Flush& on_disk = context_.watermarks().on_disk;
  if (std::exchange(last_on_disk_, on_disk) != on_disk) remove_useless();
  if (disk_.outage().empty()) return;
  for (const auto& [task, respond] : std::exchange(unanswered_, {}))
    respond({{.failure_text = disk_.outage()}});
}

Disk::TaskId FolderTier::run(std::string_view purpose, Task task, Responder respond) {
  const std::uint64_t id = ++last_task_;
  if (respond) unanswered_.emplace(id, std::move(respond));
  const auto reply = std::make_shared<Reply>();
  return disk_.run(
      purpose,
      [reply, task = std::move(task)](Disk::Access& access) {
        *reply = task(ImageFiles(access.folder, access.thread.files()), access);
      },
      [this, id, reply](const std::string& failure) {
        reply->response.failure_text = failure;
        if (const auto entry = unanswered_.extract(id)) entry.mapped()(std::move(*reply));
      });
}

// Each node removes the files that it wrote. The root removes the rest: those of lost nodes and of
// earlier jobs.
void FolderTier::remove_useless() {
  if (disk_.user().checked_folder.empty()) return;  // The job is not protected.
  const Watermarks& known = context_.watermarks();
  const JobId job = disk_.user().job;
  std::vector<ShardKey> own;
  for (const ShardKey& key : written_) {
    if (known.is_never_restored(key.version, job)) own.push_back(key);
  }
  for (const ShardKey& key : own) written_.erase(key);

  std::set<std::string> live_drafts;
  const bool is_root = !context_.view.parent(context_.self);
  if (!is_root && own.empty()) return;
  if (is_root) {
    for (const NodeId node : context_.view.live())
      live_drafts.insert(ImageFiles::drafts_of(job, node));
  }
  disk_.cancel(removal_);
  removal_ = run("remove a checkpoint from", [=](const ImageFiles& files, Disk::Access& access) {
    for (const ShardKey& key : own) {
      files.remove(key);
      access.folder.note_progress();
    }
    if (!is_root) return Reply{};
    files.remove_if([&](const std::string& subfolder) {
      const std::optional<Flush> named = parse_flush_name(subfolder);
      return named ? known.is_never_restored(named->version, job)
                   : subfolder.starts_with("drafts.") && !live_drafts.contains(subfolder);
    });
    return Reply{};
  });
}

}  // namespace tocsin::store
