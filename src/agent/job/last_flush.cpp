#include "agent/job/last_flush.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tocsin::agent {
namespace {

// How long the flush may stand still. What has ended the job may have stopped the flush too.
constexpr Duration stall_patience = 30s;
// How long a silent node is waited for, if nothing shows that a version is on its way.
constexpr Duration closing_patience = 1s;

}  // namespace

bool LastFlush::may_end(const JobResult& result) {
  const bool is_protected = context_.settings.protect.has_value();
  const store::Confirmed confirmed = store_.confirmed();
  if (is_skipped_ || !confirmed.has_folder || (is_protected && result.is_success())) return true;
  if (is_protected) return has_flushed_newest(confirmed);

  // The ranks have waited for it themselves, if their work has succeeded.
  if (confirmed.last && confirmed.last >= confirmed.published &&
      confirmed.newest_flushed_or_failed() >= confirmed.committed)
    return true;
  if (!has_last_version(confirmed) || !has_flushed_newest(confirmed)) return false;
  if (result.is_success() && !confirmed.has_finished && confirmed.published > confirmed.committed)
    warn(confirmed.published, "it was not complete when the job ended");
  return true;
}

bool LastFlush::may_leave() {
  const store::Confirmed confirmed = store_.confirmed();
  if (!newest_at_leave_) newest_at_leave_ = confirmed.committed;
  return is_skipped_ || !confirmed.has_folder || context_.settings.protect ||
         confirmed.newest_flushed_or_failed() >= newest_at_leave_ || has_flushed_newest(confirmed);
}

// tocsin_checkpoint returns before its version is confirmed, and a program may end right after it.
bool LastFlush::has_last_version(const store::Confirmed& confirmed) {
  if (!closed_at_) {
    closed_at_ = Clock::now();
    wait_ = context_.waits.add_indirect(WaitKind::link, "the last checkpoint to be copied");
    store_.close();
  }
  if (confirmed.is_closed) return true;
  poll_timer_.start(2ms);
  return confirmed.published > confirmed.committed
             ? Clock::now() - std::max(*closed_at_, confirmed.pace.last_progress()) >=
                   stall_patience
             : Clock::now() - *closed_at_ >= closing_patience;
}

// A commit ends the wait for any older version, so it is the committed one that is asked for.
bool LastFlush::has_flushed_newest(const store::Confirmed& confirmed) {
  const store::Version& newest = confirmed.committed;
  // An earlier job's version has come from the disk. A resume that is refused must not flush it.
  const bool is_only_loaded =
      newest.job != context_.settings.job && newest > confirmed.newest_flushed_or_failed();
  if (!newest || is_only_loaded || newest == answered_ || store_.has_lost_version()) return true;
  if (std::exchange(requested_, newest) != newest) {
    requested_at_ = Clock::now();
    wait_ = context_.waits.add_indirect(
        WaitKind::disk,
        fmt::format("checkpoint {} to reach the disk, before the job ends", newest.label));
    store_.expect_ranks(std::nullopt);
    store_.flush(newest, lifetime_, [this, newest](const std::string& failure) {
      answered_ = newest;
      // Under --protect the store itself says so.
      if (!failure.empty() && !context_.settings.protect) warn(newest, failure);
    });
  }
  // A frozen node holds the flush up until it is evicted.
  const Duration patience =
      std::max(stall_patience, context_.settings.stall_timeout.value_or(0s) + 10s);
  if (Clock::now() - std::max(requested_at_, confirmed.pace.last_progress()) < patience)
    return false;
  warn(newest, fmt::format("nothing was written for {} s", patience / 1s));
  return is_skipped_ = true;
}

void LastFlush::warn(const store::Version& version, const std::string& failure) const {
  if (context_.first_live_node() == context_.settings.self)
    context_.print(fmt::format("checkpoint {} did not reach the disk: {}", version.label, failure));
}

}  // namespace tocsin::agent
