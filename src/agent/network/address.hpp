#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tocsin::agent {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = 0;

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] static SocketAddress from_bytes(ByteView bytes);
  [[nodiscard]] Bytes as_bytes() const;
  [[nodiscard]] std::uint16_t port() const;
  void set_port(std::uint16_t port);

  bool operator==(const SocketAddress& other) const;
};

struct NodeAddress {
  std::string name;       // For messages, and for MPI_Get_processor_name.
  SocketAddress address;  // Of both its UDP and its TCP socket.
};

// What the socket is bound to. Throws Error.
[[nodiscard]] SocketAddress address_of(int socket);

// The newest one, since a host that has come back has the address of its evicted self.
[[nodiscard]] std::optional<NodeId> node_with(const SocketAddress& address,
                                              std::span<const NodeAddress> nodes);

}  // namespace tocsin::agent
