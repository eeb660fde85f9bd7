#include "agent/protect/older_versions.hpp"

namespace tocsin::agent {

void OlderVersions::on_generation(store::Stamp stamp) {
  if (is_beginning_again(stamp) && keeps_start_ &&
      context_.first_live_node() == context_.settings.self)
    context_.print("the only copy of the checkpoint is lost, so the job begins again");
  current_ = stamp;
  previous_ = std::min(previous_, stamp);
}

void OlderVersions::on_confirmed(store::Stamp stamp, bool is_only_copy) {
  keeps_start_ &= is_only_copy && files_.wanted_floor() == 0;
  if (files_.wanted_floor() > aged_floor_) {
    aged_floor_ = files_.wanted_floor();
    store_.give_up_aged(aged_floor_);
  }
  previous_ = std::exchange(current_, stamp);
  forget_records();
}

bool OlderVersions::may_start_again() {
  // Every rollback finds the loss anew, until there is another checkpoint.
  return keeps_start_ && (current_ == 0 || starts_left_-- > 0);
}

void OlderVersions::give_up_start() {
  if (current_ != 0 && std::exchange(keeps_start_, false)) forget_records();
}

void OlderVersions::on_out_of_room() {
  give_up_start();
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
  if (keeps_start_) {
    return files_.forget({0, needed}, lifetime_, [this](store::Stamp affordable) {
      if (affordable != 0) give_up_start();
    });
  }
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
