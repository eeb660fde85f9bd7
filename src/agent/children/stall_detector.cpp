#include "agent/children/stall_detector.hpp"

#include <algorithm>

#include "agent/children/process_table.hpp"
#include "board/brake.hpp"

namespace tocsin::agent {

StallDetector::StallDetector(const AgentContext& context, const board::Board& board,
                             std::function<void()> on_stalled)
    : watcher_(context.watcher),
      board_(board),
      timeout_(context.settings.stall_timeout),
      on_stalled_(std::move(on_stalled)),
      timer_(context.loop, [this] { poll(); }) {}

void StallDetector::watch(pid_t pid) {
  pid_ = pid;
  stop_signature_.reset();
  if (timeout_) timer_.start(Duration::zero());
}

void StallDetector::poll() {
  const Duration interval = std::min<Duration>(1s, *timeout_ / 4);
  const std::optional<std::uint64_t> before =
      std::exchange(stop_signature_, stop_signature(pid_, watcher_));
  if (board_.lease() < Clock::now() || board::brake::is_applied()) stop_signature_.reset();
  // Counts polls rather than elapsed time, to spare a process that was stopped along with its
  // agent.
  stopped_for_ =
      stop_signature_ && stop_signature_ == before ? stopped_for_ + interval : Duration::zero();
  if (stop_signature_ && stopped_for_ >= *timeout_) {
    on_stalled_();
  } else {
    timer_.start(interval);
  }
}

}  // namespace tocsin::agent
