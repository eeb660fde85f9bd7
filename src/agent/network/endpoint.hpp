// A node's address as text, by which another job can ask whether that node's process still exists.
#pragma once

#include <string>

#include "agent/network/address.hpp"

namespace tocsin::agent {

// Such as "10.0.0.7 7400".
[[nodiscard]] std::string endpoint_of(const SocketAddress& address);
// Whether a TCP connection is accepted there. It sends nothing, and blocks for a few seconds at
// most.
[[nodiscard]] bool is_listening_at(const std::string& endpoint);

}  // namespace tocsin::agent
