#include "store/flusher.hpp"

#include <fmt/format.h>

namespace tocsin::store {

void Flusher::advance() {
  const Watermarks& watermarks = context_.watermarks();

  // A flush that the root aborted before it was fully written can never be committed, so free its
  // space.
  if (const Flush flush = watermarks.flush_failure.flush;
      std::exchange(last_failed_, flush) != flush && flush == progress_.flush &&
      watermarks.written < flush && !disk_.cancel(write_task_)) {
    disk_.run("remove a checkpoint from",
              [flush](Disk::Access& access) { access.folder.remove(flush); });
  }
  if (const Flush flush = watermarks.on_disk; std::exchange(last_on_disk_, flush) != flush) {
    if (flush >= progress_.flush && disk_.cancel(write_task_)) disk_.cancel(record_task_);
    disk_.cancel(cleanup_task_);
    cleanup_task_ = disk_.run("remove a checkpoint from", [flush](Disk::Access& access) {
      access.folder.remove_if([&](const FoundFlush& found) { return found.flush < flush; });
    });
  }
  if (const auto& [flush, layout] = watermarks.flushing;
      flush != progress_.flush &&
      flush > std::max(watermarks.on_disk, watermarks.flush_failure.flush) &&
      layout.view == context_.view.number()) {
    begin(watermarks.flushing);
  }
  if (const Flush flush = watermarks.written;
      flush == progress_.flush && flush > watermarks.on_disk && record_task_ == 0) {
    record_task_ = disk_.run(
        "write a checkpoint to",
        [flush](Disk::Access& access) { access.folder.record_commit(flush); },
        complete_stage(FlushStage::recorded));
  }
}

void Flusher::begin(const StartedFlush& started) {
  if (disk_.cancel(write_task_)) {
    disk_.cancel(record_task_);
  } else {
    previous_ = progress_.flush;
  }
  record_task_ = 0;
  progress_ = {.flush = started.flush};

  const Seat* seat = context_.holdings.find(started.layout, context_.self);
  const Manifest* own = seat != nullptr ? seat->manifest_of(context_.self) : nullptr;
  std::vector<Shard> shards;
  for (std::size_t index = 0; own != nullptr && index < own->shards.size(); ++index) {
    if (const Shard* shard = context_.holdings.find(own->shards[index].key))
      shards.push_back({shard->info, shard->buffer});
  }
  if (own == nullptr || shards.size() < own->shards.size()) {
    progress_.failure =
        fmt::format("node {}: a copy in memory is damaged", index_of(context_.self));
    return;
  }
  std::uint64_t size = own->column_size();
  for (const Parity& parity : seat->parity) size += parity.size;
  auto task = [flush = started.flush, previous = previous_, known = context_.watermarks(),
               seat = *seat, shards = std::move(shards), size](Disk::Access& access) {
    access.folder.remove_if([&](const FoundFlush& found) {
      return known.is_left_over(found.flush, found.is_committed, previous);
    });
    access.bytes_left = static_cast<std::int64_t>(size);
    access.folder.write(flush, seat, shards, [&] { return access.thread.stop_requested(); });
  };
  write_task_ =
      disk_.run("write a checkpoint to", std::move(task), complete_stage(FlushStage::written));
}

Disk::Completion Flusher::complete_stage(FlushStage stage) {
  return [this, stage, flush = progress_.flush](const std::string& failure) {
    if (progress_.flush != flush || !progress_.failure.empty()) return;
    progress_.failure = failure;
    if (!failure.empty()) return;
    progress_.stage = stage;
    progress_.written = {context_.self};
  };
}

FlushProgress Flusher::progress() const {
  FlushProgress progress = progress_;
  if (disk_.slowness()) progress.exempt(*disk_.slowness());
  return progress;
}

}  // namespace tocsin::store
