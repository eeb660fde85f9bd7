// Unix sockets in the abstract namespace, which leave no file behind.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "agent/network/address.hpp"

namespace tocsin::agent {

[[nodiscard]] SocketAddress abstract_address(const std::string& name);
// The names on this machine that begin with `prefix`, whoever has bound them.
[[nodiscard]] std::set<std::string> abstract_sockets_named(const std::string& prefix);
// The process of this user that listens for SOCK_SEQPACKET under that name, if any. It does not
// wait for one that is frozen. If the queue is full the pid is 0, and before Linux 5.3 any user
// passes.
[[nodiscard]] std::optional<pid_t> find_own_listener(const std::string& name);

}  // namespace tocsin::agent
