#pragma once

#include <sys/types.h>

#include <cstdint>
#include <tuple>

#include "snapshot/image/processor_time.hpp"

namespace tocsin::snapshot::family {

// What the kernel keeps of a process across execve, and a new process cannot be given.
struct Identity {
  pid_t pid = 0;
  std::int64_t start_time = 0;  // In ticks of CLOCK_BOOTTIME. Programs tell a reused pid by it.
  image::Ticks own;
  image::Ticks children;  // Of those that it has reaped.

  static auto fields(auto& self) {
    return std::tie(self.pid, self.start_time, self.own, self.children);
  }
};

}  // namespace tocsin::snapshot::family
