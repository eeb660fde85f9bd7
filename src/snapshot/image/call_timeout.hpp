// The timeout of an interrupted system call, kept as a deadline, so that it runs on through
// checkpoints and restores.
#pragma once

#include <poll.h>

#include <ctime>
#include <optional>

#include "snapshot/image/running_clock.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// Older headers lack these.
inline constexpr long epoll_pwait2_number = 441;
inline constexpr long futex_waitv_number = 449;

class CallTimeout {
 public:
  enum class Form : std::uint8_t {
    none,  // Also for a time of day, which needs no adjusting.
    milliseconds,
    duration,
    // The kernel writes back the time that is left.
    countdown,
    countdown_in_microseconds,
    monotonic_instant,
    socket_option,  // SO_RCVTIMEO or SO_SNDTIMEO.
  };

  CallTimeout() = default;
  // Only the timeout of the call's socket, if it has one, from now on.
  [[nodiscard]] static CallTimeout of_socket(const SystemCall& call);
  // For a call that has just been interrupted, and had `waited` without counting that.
  CallTimeout(const SystemCall& call, running_clock::Nanoseconds waited);

  // The call with the time that it has left. It may point into this object.
  [[nodiscard]] SystemCall shorten(SystemCall call);

  // A socket's timeout cannot be shortened for one call. So this `poll`, with the time that is
  // left, has to come first. Empty for any other form. It points into this object.
  [[nodiscard]] std::optional<SystemCall> wait_for_socket();
  [[nodiscard]] bool spans_a_restore() const {
    return restore_count_ != running_clock::restore_count;
  }

 private:
  Form form_ = Form::none;
  std::size_t index_ = 0;                  // Of the argument.
  running_clock::Nanoseconds deadline_{};  // On that clock, unless the call gave an instant.
  unsigned restore_count_ = running_clock::restore_count;
  timespec shortened_{};
  pollfd socket_{};
};

}  // namespace tocsin::image
