#include "store/disk/flusher.hpp"

#include <fmt/format.h>

#include "protocol/checkpoints/flush_coordinator.hpp"
#include "protocol/checkpoints/lack_of_room.hpp"
#include "store/disk/room_check.hpp"
#include "store/placement/image_files.hpp"

namespace tocsin::store {
namespace {

// The records are empty, but their folder may need another block.
constexpr std::uint64_t room_for_records = 1 << 20;
constexpr std::uint64_t rated_size_min = 64 << 20;

// A disk that lacks `newest` must not be left with fallbacks alone, or a later job could take one
// of them for the newest (journal/disk-majorities.md).
void remove_superseded(const Folder& folder, const Flush& newest, const std::vector<Flush>& kept) {
  if (!kept.empty() && !folder.examine(newest).is_committed) return;
  folder.remove_if([&](const FoundFlush& found) {
    return found.flush < newest && std::ranges::count(kept, found.flush) == 0;
  });
}

std::uint64_t size_of_images_in_folder(const std::vector<Shard>& shards) {
  std::uint64_t size = 0;
  for (const Shard& shard : shards)
    size += shard.info.is_in_folder() ? shard.info.original->size : 0;
  return size;
}

std::vector<ShardInfo> stills_in_folder(const Seat* seat, NodeId self) {
  const Manifest* own = seat != nullptr ? seat->manifest_of(self) : nullptr;
  std::vector<ShardInfo> stills = own != nullptr ? own->shards : std::vector<ShardInfo>();
  std::erase_if(stills, [](const ShardInfo& info) {
    return !info.is_in_folder() || info.image().still_id == 0;
  });
  return stills;
}

// No two flushes share a file. But where room is short, one may do without a copy of a still
// segment, and have the file that the running job goes on linking. Three versions then fit in the
// room of three.
bool is_needed_by_older(const ImageFiles& files, const Watermarks& known, const ShardKey& still) {
  std::vector<Flush> older = known.kept_flushes();
  older.insert(older.end(), {known.newest_on_disk(), known.written});
  return std::ranges::any_of(older, [&](const Flush& flush) {
    return flush && flush.version != still.version && files.depends_on(flush.version, still);
  });
}

// Runs `write`. If that throws, `is_refusal_unexplained` tells whether the disk showed room for
// `size` both before and after. Otherwise it was plainly full, or another writer has filled it.
void write_noting_room(const Folder& folder, std::uint64_t size, bool& is_refusal_unexplained,
                       const std::function<void()>& write) {
  const auto shows_room = [&] { return shown_room(folder.path()) >= size; };
  const bool had_shown_room = shows_room();
  try {
    write();
  } catch (const WouldNotFit&) {
    throw;
  } catch (const Error&) {
    is_refusal_unexplained = had_shown_room && shows_room();
    throw;
  }
}

}  // namespace

std::optional<std::vector<Shard>> own_column(const ServerContext& context,
                                             const DecisionId& layout) {
  const Seat* seat = context.holdings.find(layout, context.self);
  const Manifest* own = seat != nullptr ? seat->manifest_of(context.self) : nullptr;
  if (own == nullptr) return std::nullopt;
  std::vector<Shard> shards;
  for (const ShardInfo& info : own->shards) {
    const Shard* shard = context.holdings.find(info.key);
    if (shard == nullptr || shard->loan) return std::nullopt;
    shards.push_back({shard->info, shard->buffer});
  }
  return shards;
}

void Flusher::advance() {
  const Watermarks& watermarks = context_.watermarks();

  // A flush that the root aborted before it was fully written can never be committed, so free its
  // space.
  if (const Flush flush = watermarks.flush_failure.flush;
      std::exchange(last_failed_, flush) != flush && flush == progress_.flush &&
      watermarks.written < flush && !cancel_write()) {
    disk_.run("remove a checkpoint from",
              [flush](Disk::Access& access) { access.folder.remove(flush); });
  }
  const bool has_freed_aged =
      std::exchange(aged_floor_, watermarks.aged_floor) != watermarks.aged_floor;
  if (const Flush flush = watermarks.on_disk;
      std::exchange(last_on_disk_, flush) != flush ||
      (has_freed_aged && flush && flush == watermarks.newest_on_disk())) {
    if (flush >= progress_.flush && cancel_write()) disk_.cancel(record_task_);
    disk_.cancel(cleanup_task_);
    cleanup_task_ = disk_.run("remove a checkpoint from",
                              [flush, kept = watermarks.kept_flushes()](Disk::Access& access) {
                                remove_superseded(access.folder, flush, kept);
                              });
  }
  // These records come before the next write, which looks for those of interrupted flushes.
  if (const Flush flush = watermarks.written_settled; std::exchange(last_settled_, flush) != flush)
    record_count_if_left_out(watermarks.parts_written_of(flush));
  if (const Flush flush = watermarks.written_settled;
      flush == progress_.flush && flush > watermarks.on_disk && record_task_ == 0) {
    record_commit(watermarks.parts_written_of(flush));
  }
  if (const auto& [flush, layout, leavers] = watermarks.flushing;
      flush != progress_.flush &&
      flush > std::max(watermarks.on_disk, watermarks.flush_failure.flush) &&
      layout.view == context_.view.number() &&
      !context_.holdings.has_lent_shards_of(flush.version)) {
    begin(watermarks.flushing);
  }
}

void Flusher::record_commit(const checkpoints::PartCount& parts) {
  struct Outcome {
    bool sees_all_parts = false;
    bool is_refusal_unexplained = false;
  };
  const auto outcome = std::make_shared<Outcome>();
  record_task_ = disk_.run(
      "write a checkpoint to",
      [parts, outcome, self = context_.self](Disk::Access& access) {
        write_noting_room(access.folder, room_for_records, outcome->is_refusal_unexplained,
                          [&] { access.folder.record_commit(parts); });
        access.folder.require_part(parts.flush, self);
        outcome->sees_all_parts = access.folder.examine(parts.flush).counted_parts() >= parts.count;
      },
      [this, outcome, flush = parts.flush](const std::string& failure) {
        if (progress_.flush == flush) progress_.is_shared = outcome->sees_all_parts;
        if (outcome->is_refusal_unexplained) report_if_filled(flush, failure);
        complete_stage(flush, FlushStage::recorded, failure);
      });
}

// This node has joined since that flush began, or its disk was slow or failed.
void Flusher::record_count_if_left_out(const checkpoints::PartCount& parts) {
  const auto seat = static_cast<std::uint32_t>(index_of(context_.self));
  const bool took_part = parts.flush == progress_.flush && !contains(parts.uncounted, seat);
  const bool is_shared = context_.watermarks().folder_takes_images;
  if (took_part || is_shared || parts.count == 0) return;
  disk_.cancel(count_task_);
  count_task_ = disk_.run("write a checkpoint to",
                          [parts](Disk::Access& access) { access.folder.record_count(parts); });
}

void Flusher::begin(const StartedFlush& started) {
  if (cancel_write()) {
    disk_.cancel(record_task_);
  } else {
    previous_ = progress_.flush;
  }
  record_task_ = 0;
  progress_ = {.flush = started.flush};
  const Seat* seat = context_.holdings.find(started.layout, context_.self);
  const std::vector<ShardInfo> stills = stills_in_folder(seat, context_.self);
  signals_ = std::make_shared<Signals>(false, !stills.empty());

  std::optional<std::vector<Shard>> column = own_column(context_, started.layout);
  if (!column) {
    return progress_.fail(context_.self, fmt::format("node {}: a copy in memory is damaged",
                                                     index_of(context_.self)));
  }
  std::uint64_t size = seat->manifest_of(context_.self)->column_size();
  for (const Parity& parity : seat->parity) size += parity.size;
  bytes_held_ = size;
  for (const ShardInfo& still : stills) size += still.original->size;
  struct Outcome {
    std::optional<ShardInfo> uncopied;
    std::vector<FoundFlush> superseded;
    Stamp aged_floor = 0;
    bool is_refusal_unexplained = false;
  };
  const auto outcome = std::make_shared<Outcome>();
  auto task = [flush = started.flush, previous = previous_, outcome, known = context_.watermarks(),
               seat = *seat, shards = std::move(*column), size, stills, signals = signals_,
               drafts = ImageFiles::drafts_of(disk_.user().job, context_.self),
               node_count = context_.view.live().size()](Disk::Access& access) mutable {
    const auto must_stop = [&] { return access.thread.stop_requested() || signals->must_give_way; };
    const std::uint64_t share = shown_room(access.folder.path()) / node_count;
    if (share / room_per_aged_byte < size + size_of_images_in_folder(shards))
      outcome->aged_floor = flush.version.stamp + 1;
    known.merge({.aged_floor = outcome->aged_floor});
    access.folder.remove_left_overs(known, previous);
    if (!known.fallbacks.flushes.empty())
      remove_superseded(access.folder, known.fallbacks.flushes.back(), known.kept_flushes());
    access.bytes_left = static_cast<std::int64_t>(size);
    // The nodes may share the disk, and each frees its unfinished part when it is refused.
    write_noting_room(
        access.folder, size * node_count + room_for_records, outcome->is_refusal_unexplained, [&] {
          const ImageFiles files(access.folder, access.thread.files());
          for (const ShardInfo& still : stills) {
            const bool copies =
                outcome->aged_floor == 0 || is_needed_by_older(files, known, still.key);
            files.read_back(drafts, *(outcome->uncopied = still), copies, must_stop);
          }
          outcome->uncopied.reset();
          if (!stills.empty()) files.sync_names(flush.version);
          signals->is_indispensable = false;
          access.folder.write(flush, seat, shards, must_stop);
        });
    for (FoundFlush& found : access.folder.list().flushes) {
      if (known.must_supersede(found.flush)) outcome->superseded.push_back(std::move(found));
    }
  };
  const auto on_written = [this, outcome, size, began = Clock::now(), signals = signals_,
                           flush = started.flush](std::string failure) {
    if (!failure.empty() && signals->must_give_way) {
      failure = gave_way;
    } else if (outcome->uncopied && !is_lack_of_room(failure)) {
      on_unreadable_(*outcome->uncopied);
    }
    if (progress_.flush == flush) note_superseded(outcome->superseded);
    if (context_.watermarks().is_protected)
      context_.commit.merge({.aged_floor = outcome->aged_floor});
    // A part that has only lists shows no rate.
    if (failure.empty() && size > rated_size_min)
      rate_ = static_cast<double>(size) / ((Clock::now() - began) / 1.0s);
    if (failure.empty()) own_parts_.push_back(flush);
    if (outcome->is_refusal_unexplained) report_if_filled(flush, failure);
    if (progress_.flush == flush) is_writing_ = false;
    complete_stage(flush, FlushStage::written, failure);
  };
  is_writing_ = true;
  write_task_ = disk_.run("write a checkpoint to", std::move(task), on_written);
}

// A part that this node has written is on no lost disk, even if the user has since removed it.
void Flusher::note_superseded(std::vector<FoundFlush> found) {
  progress_.superseded = std::move(found);
  std::erase_if(own_parts_,
                [&](const Flush& flush) { return !context_.watermarks().must_supersede(flush); });
  const auto seat = static_cast<std::uint32_t>(index_of(context_.self));
  for (const Flush& flush : own_parts_)
    progress_.add_superseded({.flush = flush, .seats = {{seat, seat}}});
}

void Flusher::give_way() {
  if (bytes_held_below(context_.watermarks().in_memory.version) > 0) signals_->must_give_way = true;
}

bool Flusher::cancel_write() {
  const bool was_queued = disk_.cancel(write_task_);
  if (was_queued) is_writing_ = false;
  return was_queued;
}

void Flusher::report_if_filled(const Flush& flush, const std::string& failure) const {
  if (is_lack_of_room(failure)) context_.agent.on_disk_filled(flush.version, failure);
}

void Flusher::complete_stage(const Flush& flush, FlushStage stage, const std::string& failure) {
  if (progress_.flush != flush || !progress_.failure.empty()) return;
  if (!failure.empty()) return on_failure(flush, failure);
  progress_.stage = stage;
  progress_.written = {context_.self};
}

// A full disk that is shared is no fault of this node's. To go round it would only replace a
// version that has all its copies with one that lacks some.
void Flusher::on_failure(const Flush& flush, const std::string& failure) {
  if (!is_lack_of_room(failure)) return progress_.fail(context_.self, failure);
  const auto seats_max = std::make_shared<std::uint64_t>();
  const auto count_seats = [seats_max](Disk::Access& access) {
    for (const FoundFlush& found : access.folder.list().flushes) {
      *seats_max = std::max(*seats_max, count_of(found.seats));
    }
  };
  progress_.failure = failure;
  disk_.run("look for checkpoints in", count_seats, [=, this](const std::string&) {
    if (progress_.flush != flush) return;
    progress_.fail(context_.self, failure);
    progress_.is_hopeless = *seats_max > std::max<std::size_t>(1, context_.view.live().size() / 2);
  });
}

FlushProgress Flusher::progress() const {
  FlushProgress progress = progress_;
  if (!signals_->is_indispensable) {
    if (disk_.slowness()) progress.exempt(*disk_.slowness());
    return progress;
  }
  if (!disk_.outage().empty()) progress.fail(context_.self, disk_.outage());
  progress.is_hopeless = !progress.failed.empty();
  return progress;
}

}  // namespace tocsin::store
