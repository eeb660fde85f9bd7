// After a restart the ranks may get a substitute for an inherited file, while the supervisor keeps
// the original and its caller's lock (agent/children/inherited_files.hpp). The substitute then
// names the supervisor, for src/preload. It does so as the owner of its signals, of which it has
// none.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <csignal>

namespace tocsin {

inline void set_lock_keeper(int substitute, pid_t keeper) {
  ::fcntl(substitute, F_SETSIG, SIGURG);
  ::fcntl(substitute, F_SETOWN, keeper);
}

// Not positive for any other descriptor.
[[nodiscard]] inline pid_t lock_keeper_of(int descriptor) {
  return ::fcntl(descriptor, F_GETSIG) == SIGURG ? ::fcntl(descriptor, F_GETOWN) : 0;
}

}  // namespace tocsin
