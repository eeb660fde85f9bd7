#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>

#include "agent/context.hpp"
#include "board/board.hpp"

namespace tocsin::agent {

// Detects that a process has been stopped continuously for too long. It polls /proc, because only
// the parent is notified of a stop, and the parent may be a wrapper script. Time without a lease
// does not count, since all processes are stopped then.
class StallDetector {
 public:
  StallDetector(const AgentContext& context, const board::Board& board,
                std::function<void()> on_stalled);

  // Polls until `stop`, or until the next `watch`.
  void watch(pid_t pid);
  void stop() { timer_.stop(); }

 private:
  void poll();

  const snapshot::files::Watcher* watcher_;
  const board::Board& board_;
  std::optional<Duration> timeout_;
  std::function<void()> on_stalled_;
  Timer timer_;
  pid_t pid_ = 0;
  std::optional<std::uint64_t> stop_signature_;
  Duration stopped_for_{};
};

}  // namespace tocsin::agent
