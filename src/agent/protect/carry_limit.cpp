#include "agent/protect/carry_limit.hpp"

#include <algorithm>

#include "protocol/checkpoints/lack_of_room.hpp"

namespace tocsin::agent {

bool CarryLimit::admits(const Candidate& candidate) {
  // A code that works out of core may fill a disk of terabytes. To copy that in each pause would
  // cost it far more than the loss of a host does.
  if (candidate.carried_bytes > std::max<std::uint64_t>(candidate.image_bytes, 1 << 30))
    return false;
  if (!candidate.is_only_host || candidate.carried_bytes <= candidate.image_bytes / 16) return true;

  const store::Confirmed confirmed = store_.confirmed();
  const store::Stamp on_disk = confirmed.on_disk.version.stamp;
  if (const auto flushed = burdens_.find(on_disk); flushed != burdens_.end())
    fitted_bytes_ = flushed->second.bytes;
  burdens_.erase(burdens_.begin(), burdens_.upper_bound(on_disk));
  blame(confirmed.flush_failure.flush.version.stamp, confirmed.flush_failure.reason);
  // The files get another try as soon as one flush without them has ended, in whichever way.
  if (on_disk < blamed_ && confirmed.newest_flushed_or_failed().stamp <= blamed_) return false;
  if (confirmed.has_folder) {
    burdens_[candidate.stamp] = {
        candidate.carried_bytes,
        candidate.precedes_stop || candidate.carried_bytes > 2 * fitted_bytes_};
  }
  return true;
}

bool CarryLimit::blame(store::Stamp stamp, const std::string& reason) {
  const auto burden = burdens_.find(stamp);
  if (burden == burdens_.end() || !burden->second.may_be_dropped ||
      !checkpoints::is_lack_of_room(reason))
    return false;
  blamed_ = std::max(blamed_, stamp);
  return true;
}

}  // namespace tocsin::agent
