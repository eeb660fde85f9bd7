// The timers of alarm(), setitimer() and timer_create(). Each goes on with the time it had left.
#pragma once

#include <sys/time.h>

#include <array>
#include <csignal>
#include <ctime>

#include "snapshot/image/obstacle.hpp"
#include "snapshot/image/system_call.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

// The clock of the timer that a call of timer_settime or timerfd_settime sets.
[[nodiscard]] clockid_t clock_set_by(pid_t process, const SystemCall& call);

class Timers {
 public:
  [[nodiscard]] MaybeObstacle save();
  void restore(const Thread* threads) const;

 private:
  struct PosixTimer {
    int id = 0;
    clockid_t clock = 0;
    sigevent event{};
    itimerspec setting{};
  };

  std::array<itimerval, 3> interval_timers_{};
  std::array<PosixTimer, 256> posix_timers_{};  // In order of id.
  std::size_t posix_timer_count_ = 0;
};

}  // namespace tocsin::image
