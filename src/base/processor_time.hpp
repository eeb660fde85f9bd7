#pragma once

#include <sys/types.h>

#include <chrono>
#include <ctime>

#include "base/time.hpp"

namespace tocsin {

// What all the threads of a process have used. `pid` 0 is this one. Zero if the process is gone.
[[nodiscard]] inline Duration processor_time(pid_t pid = 0) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace tocsin
