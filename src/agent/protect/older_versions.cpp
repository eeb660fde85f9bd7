#include "agent/protect/older_versions.hpp"

namespace tocsin::agent {

void OlderVersions::on_generation(store::Stamp stamp) {
  current_ = stamp;
  previous_ = std::min(previous_, stamp);
}

void OlderVersions::on_confirmed(store::Stamp stamp) {
  previous_ = std::exchange(current_, stamp);
  forget_records();
}

void OlderVersions::on_out_of_room() {
  if (std::exchange(aged_floor_, UINT64_MAX) == UINT64_MAX) return;
  store_.give_up_aged();
  forget_records();
}

void OlderVersions::forget_records() {
  // The records of the checkpoint before the newest stay even if the newest is on disk already, so
  // that how far back a backup or a stale disk can resume does not depend on timing.
  const store::Confirmed confirmed = store_.confirmed();
  const store::Stamp needed = has_checkpoint_folder(context_.settings)
                                  ? std::min(confirmed.oldest_needed.stamp, previous_)
                                  : current_;
  if (needed == 0) return;
  store::Stamp oldest = needed;
  for (const store::Flush& flush : confirmed.aged) {
    if (flush.version.stamp >= aged_floor_) oldest = std::min(oldest, flush.version.stamp);
  }
  files_.forget({oldest, needed}, lifetime_, [this, oldest](store::Stamp affordable) {
    if (affordable <= std::max(oldest, aged_floor_)) return;
    aged_floor_ = affordable;
    store_.give_up_aged(affordable);
    forget_records();
  });
}

}  // namespace tocsin::agent
