#include "store/placement/folder_shards.hpp"

#include <fmt/format.h>

#include <memory>
#include <utility>

#include "protocol/checkpoints/lack_of_room.hpp"
#include "store/disk/room_check.hpp"
#include "store/memory/spare_memory.hpp"
#include "store/wording.hpp"

namespace tocsin::store {

FolderShards::~FolderShards() {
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

void FolderShards::check(std::uint64_t bytes, const Responder& respond) {
  if (tickets_.empty()) remove_useless();
  const auto is_shared = std::make_shared<std::atomic<bool>>(is_proved_shared_);
  const auto task = [bytes, is_shared, job = disk_.user().job,
                     nodes = nodes_with_locks(context_.view, context_.self)](
                        const ImageFiles& files, Disk::Access& access) {
    if (!*is_shared) files.check_shared_by(job, nodes);
    *is_shared = true;
    if (const std::uint64_t room = shown_room(access.folder.path()); room < bytes) {
      throw Error(
          fmt::format("{} has only {} free", access.folder.path().string(), describe_size(room)));
    }
    return Reply{};
  };
  run("write a checkpoint to", task, [this, is_shared, respond](Reply reply) {
    is_proved_shared_ |= *is_shared;
    reply.response.is_for_folder = is_proved_shared_;
    const bool is_usable = reply.response.failure_text.empty();
    // A flush frees the files of the versions before it.
    context_.commit.merge(
        is_usable ? Watermarks{.folder_takes_images = true}
        : written_.empty()
            ? Watermarks{}
            : Watermarks{.flush_requested = context_.watermarks().in_memory.version});
    respond(std::move(reply));
  });
}

void FolderShards::reserve(std::uint64_t ticket, const Responder& respond) {
  tickets_[ticket];
  const auto task = [ticket, drafts = drafts_](const ImageFiles& files, Disk::Access&) {
    return Reply{{.ticket = ticket}, files.make_draft(drafts, ticket)};
  };
  run("write a checkpoint to", task, [this, ticket, respond](Reply reply) {
    reply.response.is_for_folder = true;
    if (!reply.file) tickets_.erase(ticket);
    respond(std::move(reply));
  });
}

void FolderShards::keep(std::uint64_t ticket, const ShardInfo& kept, const Responder& respond) {
  if (distrusted_.contains(kept.original->checksum)) return respond({});
  tickets_[ticket] = kept;
  const auto task = [=, drafts = drafts_](const ImageFiles& files, Disk::Access&) {
    files.link_draft(drafts, ticket, kept);
    return Reply{{.ticket = ticket, .shards = {kept}}};
  };
  run("write a checkpoint to", task, [this, ticket, respond](Reply reply) {
    if (reply.response.shards.empty()) release(ticket);
    respond(std::move(reply));
  });
}

void FolderShards::publish(const Publish& request, const Responder& respond) {
  const std::optional<ShardInfo> kept = tickets_.at(request.ticket);
  const auto task = [request, kept, drafts = drafts_](const ImageFiles& files,
                                                      Disk::Access& access) {
    access.bytes_left = static_cast<std::int64_t>(kept ? 0 : request.size);
    const Digest file = kept ? *kept->original
                             : files.seal(drafts, request.ticket, request.size,
                                          ImageSummary::from(request.summary).has_unit_table(),
                                          [&] { return access.thread.stop_requested(); });
    files.name_draft(drafts, request.ticket, request.key);
    return Reply{{.size = file.size, .checksum = file.checksum}};
  };
  written_.insert(request.key);
  ++sealing_count_;
  run("write a checkpoint to", task, [=, this](const Reply& reply) {
    if (const Response& result = reply.response; result.failure_text.empty()) {
      tickets_.erase(request.ticket);
      const Digest file{result.size, result.checksum};
      sealed_.push_back(
          {{request.key, 0, checksum({}), request.summary, file}, kept.has_value(), respond});
    } else {
      release(request.ticket);
      fail(request.key, result.failure_text, respond);
    }
    if (--sealing_count_ == 0 && !sealed_.empty()) add_sealed();
  });
}

void FolderShards::add_sealed() {
  std::set<Version> versions;
  std::int64_t written = 0;
  std::int64_t changing = 0;
  std::int64_t total = 0;
  for (const Sealed& shard : sealed_) {
    versions.insert(shard.info.key.version);
    const auto size = static_cast<std::int64_t>(shard.info.original->size);
    written += shard.is_kept ? 0 : size;
    changing += shard.info.image().still_id == 0 ? size : 0;
    total += size;
  }
  LogEvent event = checkpoint_event(*versions.rbegin(), "overflowed", "these are in the folder");
  event.details.insert(event.details.end(), {{"bytes", total}, {"written_bytes", written}});
  context_.agent.log(std::move(event));
  // Until a flush, the older versions' files take up room. So ask for one, if it has little to do.
  if (std::cmp_less_equal(column_ + total - changing, changing))
    context_.commit.merge({.flush_requested = *versions.rbegin()});

  const auto task = [versions](const ImageFiles& files, Disk::Access&) {
    for (const Version& version : versions) files.sync_names(version);
    return Reply{};
  };
  run("write a checkpoint to", task, [this, all = std::exchange(sealed_, {})](const Reply& reply) {
    for (const auto& [info, is_kept, respond] : all) {
      if (!reply.response.failure_text.empty()) {
        fail(info.key, reply.response.failure_text, respond);
        continue;
      }
      Reply answer;
      try {
        if (!context_.watermarks().is_abandoned(info.key.version))
          context_.holdings.add({info, context_.buffers.take_for_list(0)});
      } catch (const NoRoom& problem) {
        answer.response.failure_text = problem.on(context_.self);
      }
      respond(std::move(answer));
    }
  });
}

void FolderShards::fail(const ShardKey& key, const std::string& failure, const Responder& respond) {
  if (!disk_.outage().empty()) return respond({{.failure_text = failure}});
  if (!is_given_up(key.version)) context_.report_lost(key, failure);
  respond({});
}

bool FolderShards::is_given_up(const Version& version) const {
  const Watermarks& known = context_.watermarks();
  return known.is_abandoned(version) || known.lost_shard.flush.version == version;
}

void FolderShards::release(std::uint64_t ticket) {
  if (tickets_.erase(ticket) == 0) return;
  run("remove a checkpoint from",
      [ticket, drafts = drafts_](const ImageFiles& files, Disk::Access&) {
        files.remove(drafts, std::to_string(ticket));
        return Reply{};
      });
}

// To restore more than fits would have the kernel kill this node, and then the next heir.
void FolderShards::fetch(const ShardInfo& info, bool recheck, const Responder& respond) {
  if (recheck) distrust(info);
  const auto fits = std::make_shared<std::atomic<bool>>();
  const auto is_lost = std::make_shared<std::atomic<bool>>();
  const auto task = [fits, is_lost, recheck, key = info.key, file = *info.original,
                     total = count_restored(info)](const ImageFiles& files, Disk::Access& access) {
    if (const std::int64_t limit = memory_limit(); limit > 0 && std::cmp_greater(total, limit)) {
      throw Error(fmt::format(
          "it has {} of memory, and the ranks that it is to run need {} or more\n"
          "Run the same command again, on enough hosts. More --spare-nodes would prevent this.",
          describe_size(limit), describe_size(total)));
    }
    *fits = true;
    try {
      return Reply{{.size = file.size, .checksum = file.checksum},
                   files.find(key, file, recheck, [&] { return access.thread.stop_requested(); })};
    } catch (const ImageFiles::LostImage&) {
      *is_lost = true;
      throw;
    }
  };
  run("read a checkpoint from", task,
      [this, fits, is_lost, job = info.key.version.job, respond](Reply reply) {
        reply.response.is_for_folder = *fits;
        reply.response.may_retry = !*is_lost;
        // The node that wrote it has proved that. A spare that lacks the folder must not undo the
        // proof.
        is_proved_shared_ |= reply.file && job == disk_.user().job;
        respond(std::move(reply));
      });
}

// Returns the memory of all the images that this rollback has asked for here.
std::uint64_t FolderShards::count_restored(const ShardInfo& info) {
  const Stamp rollback = context_.watermarks().rollback.next;
  if (std::exchange(rollback_, rollback) != rollback) restored_sizes_.clear();
  restored_sizes_[info.key.number] = info.image().memory;
  std::uint64_t total = 0;
  for (const auto& [shard, size] : restored_sizes_) total += size;
  return total;
}

void FolderShards::advance() {
  const Watermarks& known = context_.watermarks();
  const std::tuple kept(known.on_disk, known.aged_floor, known.flush_failure.flush);
  if (std::exchange(last_kept_, kept) != kept) remove_useless();
  if (disk_.outage().empty()) return;
  for (const auto& [task, respond] : std::exchange(unanswered_, {}))
    respond({{.failure_text = disk_.outage()}});
}

Disk::TaskId FolderShards::run(std::string_view purpose, Task task, Responder respond) {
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
        if (is_lack_of_room(failure))
          context_.commit.merge({.aged_floor = context_.watermarks().newest_safe().stamp + 1});
        if (const auto entry = unanswered_.extract(id)) entry.mapped()(std::move(*reply));
      },
      Disk::Lane::shards);
}

// Each node removes the files that it wrote. The root removes the rest: those of lost nodes and of
// earlier jobs.
void FolderShards::remove_useless() {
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
  disk_.cancel(removal_, Disk::Lane::shards);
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
