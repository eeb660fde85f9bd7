// Unix sockets in the abstract namespace, which leave no file behind.
#pragma once

#include <set>
#include <string>

#include "agent/network/address.hpp"

namespace tocsin::agent {

[[nodiscard]] SocketAddress abstract_address(const std::string& name);
// The names on this machine that begin with `prefix`, whoever has bound them.
[[nodiscard]] std::set<std::string> abstract_sockets_named(const std::string& prefix);

}  // namespace tocsin::agent
