#include "protocol/checkpoints/fallbacks.hpp"

#include "protocol/checkpoints/lack_of_room.hpp"
#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::checkpoints {

Fallbacks choose_fallbacks(const Watermarks& watermarks) {
  const Flush& newest = watermarks.newest_on_disk();
  std::vector<Flush> kept = watermarks.fallbacks.flushes;
  if (newest && newest.version.stamp <= watermarks.outlived_by_any) {
    // A resumed job writes its first version again, and a flush that failed is tried again.
    if (!kept.empty() && kept.back().version == newest.version) kept.pop_back();
    kept.push_back(newest);
    while (kept.size() > 1 && kept[1].version.stamp <= watermarks.outlived_by_all)
      kept.erase(kept.begin());
    if (kept.size() > 3) kept.erase(kept.begin() + 2, kept.end() - 1);
    if (is_lack_of_room(watermarks.flush_failure.reason)) kept = {newest};
  }
  return {watermarks.history.revision, watermarks.flushing.flush.begun, std::move(kept)};
}

}  // namespace tocsin::checkpoints
