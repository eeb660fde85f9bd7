#include "agent/protect/last_flush.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <utility>

namespace tocsin::agent {
namespace {

// How long the flush may stand still. What has ended the job may have stopped the flush too.
constexpr Duration stall_patience = 30s;

}  // namespace

bool LastFlush::may_end(const JobResult& result) {
  if (is_skipped_ || !has_checkpoint_folder(context_.settings) || result.is_success() ||
      result.status == 128 + SIGINT) {
    return true;
  }
  const store::Confirmed confirmed = store_.confirmed();
  const store::Version& newest = confirmed.in_memory.version;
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
    store_.flush(newest, lifetime_, [this, newest] { answered_ = newest; });
  }
  if (Clock::now() - std::max(requested_at_, confirmed.pace.last_progress()) < stall_patience)
    return false;
  if (context_.first_live_node() == context_.settings.self) {
    context_.print(fmt::format("checkpoint {} did not reach the disk: nothing was written for {} s",
                               newest.label, stall_patience / 1s));
  }
  return is_skipped_ = true;
}

}  // namespace tocsin::agent
