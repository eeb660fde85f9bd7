// With --max-restarts the ranks get a substitute for an inherited file, while the supervisor keeps
// the original and its caller's lock (agent/children/inherited_files.hpp). The substitute names the
// supervisor, for src/preload, as the owner of its signals: a regular file raises none.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <csignal>
#include <string_view>

namespace tocsin {

// For a line of /proc/PID/fdinfo/NUMBER.
[[nodiscard]] inline bool is_exclusive_flock(std::string_view line) {
  return line.find(" FLOCK ") != std::string_view::npos &&
         line.find(" WRITE ") != std::string_view::npos;
}

inline void set_lock_keeper(int substitute, pid_t keeper) {
  ::fcntl(substitute, F_SETSIG, SIGURG);
  ::fcntl(substitute, F_SETOWN, keeper);
}

// Not positive for any other descriptor.
[[nodiscard]] inline pid_t lock_keeper_of(int descriptor) {
  return ::fcntl(descriptor, F_GETSIG) == SIGURG ? ::fcntl(descriptor, F_GETOWN) : 0;
}

}  // namespace tocsin
