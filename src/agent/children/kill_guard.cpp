#include "agent/children/kill_guard.hpp"

#include <fcntl.h>

#include <csignal>

#include "base/error.hpp"

namespace tocsin::agent {

KillGuard KillGuard::to_process(pid_t pid) { return {F_OWNER_PID, pid}; }
KillGuard KillGuard::to_group(pid_t leader) { return {F_OWNER_PGRP, leader}; }

KillGuard::KillGuard(int owner_type, pid_t owner)
    : pipe_(make_pipe()), target_(owner_type == F_OWNER_PGRP ? -owner : owner) {
  const f_owner_ex target{.type = static_cast<decltype(f_owner_ex::type)>(owner_type),
                          .pid = owner};
  for (const int end : {pipe_.reading.get(), pipe_.writing.get()}) {
    if (::fcntl(end, F_SETOWN_EX, &target) < 0) return;  // It is gone already.
    checked(::fcntl(end, F_SETSIG, SIGKILL), "arrange for a process to die with its agent");
    checked(::fcntl(end, F_SETFL, O_ASYNC), "arrange for a process to die with its agent");
  }
}

bool KillGuard::has_target() const { return pipe_.reading && ::kill(target_, 0) == 0; }

}  // namespace tocsin::agent
