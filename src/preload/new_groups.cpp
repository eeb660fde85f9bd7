// Tells the agent of each process group that this process founds (agent/children/group_guards.hpp).
#include "base/group_report.hpp"
#include "preload/agent_socket.hpp"
#include "preload/stand_in.hpp"

namespace tocsin::preload {
namespace {

constinit AgentSocket agent;

[[gnu::constructor]] void find_agent() { agent.find(group_socket_variable); }

long change_group(Next& next, auto... arguments) {
  if (!agent.is_found()) return next(arguments...);
  const auto result = static_cast<int>(next(arguments...));
  if (result >= 0 && ::getpgrp() == ::getpid()) {
    const int error = errno;
    agent.send({});
    errno = error;
  }
  return result;
}

}  // namespace

TOCSIN_STAND_IN_FOR_LIBC(setsid, "2.2.5", change_group)
TOCSIN_STAND_IN_FOR_LIBC(setpgid, "2.2.5", change_group)
TOCSIN_STAND_IN_FOR_LIBC(setpgrp, "2.2.5", change_group)
TOCSIN_STAND_IN_FOR_LIBC(daemon, "2.2.5", change_group)

}  // namespace tocsin::preload
