#include "store/tiers/folder_tier.hpp"

#include <fmt/format.h>

#include <memory>
#include <utility>

#include "protocol/checkpoints/lack_of_room.hpp"
#include "store/disk/room_check.hpp"
#include "store/memory/spare_memory.hpp"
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

// How much of a node's staged images may be on its way to the file server: one part in this many.
constexpr std::uint64_t unsynced_parts = 64;
constexpr std::uint64_t unsynced_min = 2 << 20;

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
  node_image_bytes_ = request.node_image_bytes;
  const auto is_shared = std::make_shared<std::atomic<bool>>();
  const auto task = [ticket, request, is_shared, drafts = drafts_, job = disk_.user().job,
                     unproved = is_proved_shared_ ? std::vector<NodeId>()
                                                  : nodes_with_locks(context_.view, context_.self)](
                        const ImageFiles& files, Disk::Access&) {
    if (!unproved.empty()) files.check_shared_by(job, unproved);
    *is_shared = true;
    return Reply{{.ticket = ticket}, files.make_draft(drafts, ticket, request.node_image_bytes)};
  };
  run("write a checkpoint to", task, [this, ticket, request, is_shared, respond](Reply reply) {
    reply.response.is_for_folder = *is_shared;
    if (!reply.file) {
      tickets_.erase(ticket);
      return respond(std::move(reply));
    }
    is_proved_shared_ = true;
    context_.commit.merge({.folder_takes_images = true});
    request.may_lend&& can_stage(request.size) ? stage(ticket, request.size, respond)
                                               : respond(std::move(reply));
  });
}

void FolderTier::try_room(std::uint64_t bytes, const std::function<void(bool)>& done) {
  const auto task = [bytes, job = disk_.user().job,
                     nodes = nodes_with_locks(context_.view, context_.self)](
                        const ImageFiles& files, Disk::Access& access) {
    files.check_shared_by(job, nodes);
    if (shown_room(access.folder.path()) < bytes) throw Error("it has too little room");
    return Reply{};
  };
  run("write a checkpoint to", task,
      [done](const Reply& reply) { done(reply.response.failure_text.empty()); });
}

// The checkpoint after one that was lost is not staged, so that one of any two succeeds.
bool FolderTier::can_stage(std::uint64_t size) const {
  const Watermarks& known = context_.watermarks();
  if (!can_borrow_ || known.lost_shard.flush.version > known.newest_safe()) return false;
  for (const auto& [ticket, stage] : stages_) size += stage.size;
  return size <= context_.buffers.unused_memory();
}

void FolderTier::stage(std::uint64_t ticket, std::uint64_t size, const Responder& respond) {
  const auto image = std::make_shared<StagedImage>();
  image->resize(size);
  stages_[ticket] = {image, size};
  context_.workers.run_on_blocks(size, std::bind_front(&StagedImage::populate, image),
                                 [this, ticket, respond] {
                                   auto [loan, reply] = keepers_.begin_loan(ticket);
                                   reply.response.is_for_folder = true;
                                   stages_.at(ticket).loan = std::move(loan);
                                   respond(std::move(reply));
                                 });
}

// If the copy fails, so will its Publish, and the ranks then write the next checkpoint themselves.
void FolderTier::borrow(const Borrow& request, const Responder& respond) {
  const auto stage = stages_.find(request.ticket);
  if (stage == stages_.end() || !stage->second.loan)
    return respond({{.failure_text = "the loan does not match a reservation"}});
  const std::shared_ptr<Loan> loan = std::move(stage->second.loan);
  const std::shared_ptr<StagedImage> image = stage->second.image;
  try {
    loan->accept();
  } catch (const Error&) {
    can_borrow_ = false;
  }
  image->resize(request.size);
  context_.workers.run_on_blocks(
      request.size,
      [loan, image](std::uint64_t offset, std::size_t size) { image->copy(*loan, offset, size); },
      [respond] { respond({}); });
}

void FolderTier::publish(const Publish& request, const Responder& respond) {
  Buffer::Producer source;
  if (const auto stage = stages_.find(request.ticket); stage != stages_.end()) {
    stage->second.version = request.key.version;
    source = std::bind_front(&StagedImage::take, stage->second.image);
  }
  const auto task = [request, source, drafts = drafts_,
                     unsynced_max = std::max(node_image_bytes_ / unsynced_parts, unsynced_min)](
                        const ImageFiles& files, Disk::Access& access) {
    access.bytes_left = static_cast<std::int64_t>(request.size);
    const auto on_progress = [&](std::uint64_t bytes) {
      if (access.thread.stop_requested()) throw Error("the job is over");
      access.folder.note_progress(bytes);
    };
    return Reply{{.checksum = files.seal(drafts, request.ticket, request.key,
                                         {request.size, source, unsynced_max, on_progress})}};
  };
  written_.insert(request.key);
  // The flush writes only a few lists, and until it has, the older images take up room.
  context_.commit.merge({.flush_requested = request.key.version});
  run("write a checkpoint to", task, [this, request, respond](Reply reply) {
    const bool was_staged = stages_.erase(request.ticket) > 0;
    if (!reply.response.failure_text.empty()) {
      release(request.ticket);
      if (!was_staged && !disk_.outage().empty()) return respond(std::move(reply));
      if (!is_given_up(request.key.version))
        context_.report_lost(request.key, reply.response.failure_text);
      return respond({});
    }
    tickets_.erase(request.ticket);
    if (context_.watermarks().is_abandoned(request.key.version)) return respond({});
    try {
      const Digest file{request.size, reply.response.checksum};
      context_.holdings.add(
          {{request.key, 0, checksum({}), request.summary, file}, context_.buffers.take(0)});
    } catch (const NoRoom& problem) {
      return respond({{.failure_text = problem.on(context_.self)}});
    }
    respond({});
  });
}

bool FolderTier::is_given_up(const Version& version) const {
  const Watermarks& known = context_.watermarks();
  return known.is_abandoned(version) || known.lost_shard.flush.version == version;
}

void FolderTier::release(std::uint64_t ticket) {
  stages_.erase(ticket);
  if (tickets_.erase(ticket) == 0) return;
  run("remove a checkpoint from",
      [ticket, drafts = drafts_](const ImageFiles& files, Disk::Access&) {
        files.remove(drafts, ticket);
        return Reply{};
      });
}

// To restore more than fits would have the kernel kill this node, and then the next heir.
void FolderTier::fetch(const ShardInfo& info, const Responder& respond) {
  const auto fits = std::make_shared<std::atomic<bool>>();
  const auto task = [fits, key = info.key, file = *info.original, total = count_restored(info)](
                        const ImageFiles& files, Disk::Access&) {
    if (const std::int64_t limit = memory_limit(); limit > 0 && std::cmp_greater(total, limit)) {
      throw Error(fmt::format(
          "it has {} of memory, and the ranks that it is to run need {} or more\n"
          "Run the same command again, on enough hosts. More --spare-nodes would prevent this.",
          describe_size(limit), describe_size(total)));
    }
    *fits = true;
    return Reply{{.size = file.size, .checksum = file.checksum}, files.find(key, file.size)};
  };
  run("read a checkpoint from", task,
      [this, fits, job = info.key.version.job, respond](Reply reply) {
        reply.response.is_for_folder = *fits;
        // The node that wrote it has proved that. A spare that lacks the folder must not undo the
        // proof.
        is_proved_shared_ |= reply.file && job == disk_.user().job;
        respond(std::move(reply));
      });
}

// Returns the memory of all the images that this rollback has asked for here.
std::uint64_t FolderTier::count_restored(const ShardInfo& info) {
  const Stamp rollback = context_.watermarks().rollback.next;
  if (std::exchange(rollback_, rollback) != rollback) restored_sizes_.clear();
  restored_sizes_[info.key.number] = info.image().memory;
  std::uint64_t total = 0;
  for (const auto& [shard, size] : restored_sizes_) total += size;
  return total;
}

void FolderTier::advance() {
  // A rollback, or the next checkpoint, must not wait for these to be written.
  for (const auto& [ticket, stage] : stages_) {
    if (stage.version && is_given_up(stage.version)) stage.image->discard();
  }
  const Watermarks& known = context_.watermarks();
  const std::tuple kept(known.on_disk, known.aged_floor, known.flush_failure.flush);
  if (std::exchange(last_kept_, kept) != kept) remove_useless();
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
        if (is_lack_of_room(failure)) context_.commit.merge({.aged_floor = UINT64_MAX});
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
