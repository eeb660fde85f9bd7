#pragma once

#include <sys/types.h>

#include <cstdlib>
#include <fstream>
#include <string>

namespace tocsin::board {

// Zero if there is none, or it cannot be told.
[[nodiscard]] inline pid_t parent_of(pid_t process) {
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("PPid:")) return std::atoi(line.c_str() + 5);
  }
  return 0;
}

}  // namespace tocsin::board
