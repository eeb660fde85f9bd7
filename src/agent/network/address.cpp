#include "agent/network/address.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <cstddef>
#include <cstring>

#include "base/error.hpp"

namespace tocsin::agent {

static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));

std::uint16_t SocketAddress::port() const {
  return ntohs(reinterpret_cast<const sockaddr_in&>(storage).sin_port);
}

void SocketAddress::set_port(std::uint16_t port) {
  reinterpret_cast<sockaddr_in&>(storage).sin_port = htons(port);
}

bool SocketAddress::operator==(const SocketAddress& other) const {
  return length == other.length && std::memcmp(get(), other.get(), length) == 0;
}

SocketAddress address_of(int socket) {
  SocketAddress address{.length = sizeof(sockaddr_storage)};
  checked(::getsockname(socket, address.get(), &address.length), "learn a node's port");
  return address;
}

std::optional<NodeId> node_with(const SocketAddress& address, std::span<const NodeAddress> nodes) {
  const auto found = std::ranges::find(nodes, address, &NodeAddress::address);
  if (found == nodes.end()) return std::nullopt;
  return node_at(static_cast<std::size_t>(found - nodes.begin()));
}

}  // namespace tocsin::agent
