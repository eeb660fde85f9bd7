#include "agent/network/address.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <cstddef>
#include <cstring>

#include "base/error.hpp"

namespace tocsin::agent {

static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));

SocketAddress SocketAddress::from_bytes(ByteView bytes) {
  SocketAddress address;
  address.length = std::min(bytes.size(), sizeof address.storage);
  std::copy_n(bytes.begin(), address.length, reinterpret_cast<std::byte*>(&address.storage));
  return address;
}

Bytes SocketAddress::as_bytes() const {
  const auto* first = reinterpret_cast<const std::byte*>(&storage);
  return {first, first + length};
}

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
  for (std::size_t index = nodes.size(); index-- > 0;) {
    if (nodes[index].address == address) return node_at(index);
  }
  return std::nullopt;
}

}  // namespace tocsin::agent
