#pragma once

#include <poll.h>
#include <sys/stat.h>

#include <optional>

#include "base/time.hpp"

namespace tocsin::agent {

// Tells the true end of a job's standard input from the death of the command that wrote it.
//
// In `zcat input.gz | mpiexec ...`, scancel or Ctrl-C signals both commands, in either order. The
// pipe then closes just as at the end of the input. Rank 0 must not be given that end: it would
// finish with a short result, or be saved with an input that the same command cannot give again.
class InputEnd {
 public:
  // The job's own signal has arrived by then.
  static constexpr Duration signal_delay_max = 1s;

  InputEnd() = default;  // For an input whose end is never in doubt.
  // A stream that is closed already was not cut by a signal to both, since this process lives.
  explicit InputEnd(int input) {
    struct stat status {};
    pollfd closing{.fd = input, .events = POLLRDHUP};
    ::fstat(input, &status);
    const bool is_stream = S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode);
    is_certain_ = !is_stream || ::poll(&closing, 1, 0) > 0;
  }

  void on_stop_signal() { is_stopping_ = true; }

  // Call it once the stream has closed, and again until it returns true.
  [[nodiscard]] bool is_certain(Instant now) {
    if (!closed_at_) closed_at_ = now;
    is_certain_ |= !is_stopping_ && now - *closed_at_ >= signal_delay_max;
    return is_certain_;
  }

 private:
  bool is_certain_ = true;
  bool is_stopping_ = false;
  std::optional<Instant> closed_at_;
};

}  // namespace tocsin::agent
