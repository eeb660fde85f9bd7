#pragma once

#include <unistd.h>

namespace tocsin::board {

// Set when the process has been restored from an image, after which getpid() gives its first pid.
inline constinit pid_t restored_pid = 0;

// The pid by which the kernel and other processes know this one.
[[nodiscard]] inline pid_t real_pid() { return restored_pid != 0 ? restored_pid : ::getpid(); }

}  // namespace tocsin::board
