#include "store/stored_parts_watch.hpp"

namespace tocsin::store {

void StoredPartsWatch::advance(const Layout& loaded) {
  const Watermarks& watermarks = context_.watermarks();
  const Flush& writing = watermarks.flushing.flush;
  const Flush& reading = watermarks.loading.flush;
  if (writing && watermarks.flushing.layout == watermarks.committed.id)
    layouts_.try_emplace(writing, watermarks.committed);
  if (loaded.id && loaded.version() == reading.version) layouts_.try_emplace(reading, loaded);
  const Flush& newest = watermarks.newest_on_disk();
  std::erase_if(layouts_, [&](const auto& each) {
    return each.first != newest && each.first != writing && each.first != reading;
  });
  if (!disk_.has_folder() || std::exchange(newest_, newest) == newest) return;

  seats_.clear();
  disk_.cancel(task_);
  if (!newest) return;
  const auto found = std::make_shared<FoundFlush>();
  task_ = disk_.run(
      "look for checkpoints in",
      [found, newest](Disk::Access& access) { *found = access.folder.examine(newest); },
      [this, found](const std::string&) {
        if (found->flush == newest_) seats_ = found->seats;
      });
}

checkpoints::StoredParts StoredPartsWatch::parts() const {
  const bool is_stalled = disk_.slowness() && disk_.slowness()->is_stalled;
  const auto layout = layouts_.find(newest_);
  return {newest_, layout != layouts_.end() ? layout->second : Layout{},
          is_stalled ? ShardRanges{} : seats_};
}

}  // namespace tocsin::store
