#include "agent/job/last_flush.hpp"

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
  if (is_skipped_ || (context_.settings.protect && result.is_success()) ||
      result.status == 128 + SIGINT)
    return true;
  const store::Confirmed confirmed = store_.confirmed();
  const store::Version& newest = confirmed.in_memory.version;
  if (!confirmed.has_folder) return true;
  // The ranks of recovery.h have waited for it themselves, if their work has succeeded.
  if (std::min(confirmed.last, confirmed.newest_flushed_or_failed()) >= newest) return true;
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
  if (Clock::now() - std::max(requested_at_, confirmed.pace.last_progress()) < stall_patience)
    return false;
  warn(newest, fmt::format("nothing was written for {} s", stall_patience / 1s));
  return is_skipped_ = true;
}

void LastFlush::warn(const store::Version& version, const std::string& failure) const {
  if (context_.first_live_node() == context_.settings.self)
    context_.print(fmt::format("checkpoint {} did not reach the disk: {}", version.label, failure));
}

}  // namespace tocsin::agent
