#pragma once

#include <sys/types.h>

#include "base/pipe.hpp"

namespace tocsin::agent {

// Kills a process, or a whole process group, when it is destroyed, even if that is because the
// agent itself was killed. The parent-death signal reaches only children, and so misses a program
// that a wrapper script started.
//
// It is a pipe whose ends both have O_ASYNC and F_SETSIG set to SIGKILL, with the target as their
// owner. Closing either end signals the owner of the other. The kernel holds a reference to the
// target rather than its number, so a reused pid is never hit.
class KillGuard {
 public:
  KillGuard() = default;
  [[nodiscard]] static KillGuard to_process(pid_t pid);
  [[nodiscard]] static KillGuard to_group(pid_t leader);

  void kill() { pipe_ = {}; }
  // Whether any of its targets still exists.
  [[nodiscard]] bool has_target() const;

 private:
  KillGuard(int owner_type, pid_t owner);

  Pipe pipe_;
  pid_t target_ = 0;  // As kill(2) takes it.
};

}  // namespace tocsin::agent
