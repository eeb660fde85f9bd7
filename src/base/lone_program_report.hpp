// A wrapper may cut a program off from its job, by dropping both its variables and its descriptors.
// All that is left then is that the agent is among the program's ancestors. So before it becomes a
// job of one, it sends each ancestor a datagram with its executable's path.
#pragma once

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/types.h>

#include <string>

namespace tocsin {

// The abstract socket of an agent in the caller's pid namespace.
[[nodiscard]] inline std::string lone_program_socket_name(pid_t agent) {
  struct stat pids {};
  ::stat("/proc/self/ns/pid", &pids);
  return fmt::format("tocsin-lone-{}-{}", pids.st_ino, agent);
}

}  // namespace tocsin
