#include "launch/ports.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "base/error.hpp"
#include "base/socket_option.hpp"
#include "launch/addresses.hpp"

namespace tocsin::launch {
namespace {

using agent::NodeAddress;
using agent::SocketAddress;

constexpr int free_port_attempts = 100;
constexpr Duration retry_interval = 20ms;
constexpr std::size_t spare_ports = 63;

SocketAddress on_every_interface(SocketAddress address) {
  SocketAddress any{.storage = {.ss_family = address.storage.ss_family}, .length = address.length};
  any.set_port(address.port());
  return any;
}

// Returns errno, or 0. A port of 0 is replaced with the one that the kernel chose.
int try_to_bind(SocketAddress& address, agent::Resources& sockets) {
  const auto open = [&address](int type) {
    return Descriptor(
        checked(::socket(address.storage.ss_family, type | SOCK_CLOEXEC, 0), "make a socket"));
  };
  sockets.stream_socket = open(SOCK_STREAM);
  sockets.datagram_socket = open(SOCK_DGRAM);
  const int stream = sockets.stream_socket.get();
  // The previous job's connections may be in TIME_WAIT. The UDP bind still detects a port in use.
  set_option(stream, SOL_SOCKET, SO_REUSEADDR, address.port() != 0 ? 1 : 0);
  const bool bound = ::bind(stream, address.get(), address.length) == 0 &&
                     ::getsockname(stream, address.get(), &address.length) == 0 &&
                     ::bind(sockets.datagram_socket.get(), address.get(), address.length) == 0;
  return bound ? 0 : errno;
}

// Behind a NAT the listed address is not local, so fall back to every interface.
int bind_near(SocketAddress& address, agent::Resources& sockets) {
  const int error = try_to_bind(address, sockets);
  if (error != EADDRNOTAVAIL) return error;
  address = on_every_interface(address);
  return try_to_bind(address, sockets);
}

[[noreturn]] void throw_port_error(int error, std::uint16_t port, const std::string& host) {
  if (error == EADDRINUSE) {
    throw Error(fmt::format(
        "port {0} is in use on {1}\n  `ss -lntup 'sport = {0}'` shows by what. End that, or "
        "choose another --port on every machine.",
        port, host));
  }
  errno = error;
  throw_system_error(fmt::format("use port {} on {}", port, host));
}

}  // namespace

agent::Resources bind_node(std::vector<NodeAddress>& nodes, NodeId node, Duration patience) {
  NodeAddress& listed = nodes[index_of(node)];
  const std::uint16_t port = listed.address.port();
  // Many machines resolve their own name to a loopback address, which the others cannot reach.
  const bool misleading = is_loopback(listed) && !all_on_loopback(nodes);

  for (int attempts = 1;; ++attempts) {
    agent::Resources sockets;
    SocketAddress address = misleading ? on_every_interface(listed.address) : listed.address;
    const int error = bind_near(address, sockets);
    if (error == 0) {
      listed.address.set_port(address.port());
      return sockets;
    }
    const bool may_retry = attempts < (port == 0 ? free_port_attempts : patience / retry_interval);
    if (error != EADDRINUSE || !may_retry) throw_port_error(error, port, listed.name);
    if (port != 0) std::this_thread::sleep_for(retry_interval);
  }
}

agent::Resources bind_unlisted_node(NodeAddress& node, const std::vector<NodeAddress>& listed,
                                    std::uint16_t first_port) {
  agent::Resources sockets;
  int error = EADDRINUSE;
  const std::size_t last =
      std::min<std::size_t>(first_port + listed.size() + spare_ports, UINT16_MAX);
  for (std::size_t port = first_port; port <= last && error == EADDRINUSE; ++port) {
    node.address.set_port(static_cast<std::uint16_t>(port));
    if (!node_with(node.address, listed)) error = try_to_bind(node.address, sockets);
  }
  if (error != 0) throw_port_error(error, first_port, node.name);
  return sockets;
}

PortRange ports_for(std::optional<std::uint16_t> chosen, std::size_t node_count) {
  const std::uint16_t first = chosen.value_or(default_first_port);
  const std::size_t last = first + node_count - 1 + (chosen ? 0 : spare_ports);
  return {first, static_cast<std::uint16_t>(std::min<std::size_t>(last, UINT16_MAX))};
}

agent::Resources listen_in_range(NodeAddress& node, PortRange ports) {
  agent::Resources sockets;
  int error = EADDRINUSE;
  for (std::uint32_t port = ports.first; port <= ports.last && error == EADDRINUSE; ++port) {
    node.address.set_port(static_cast<std::uint16_t>(port));
    SocketAddress address = is_loopback(node) ? on_every_interface(node.address) : node.address;
    error = bind_near(address, sockets);
  }
  if (error != 0) throw_port_error(error, ports.first, node.name);
  checked(::listen(sockets.stream_socket.get(), SOMAXCONN), "listen for connections");
  return sockets;
}

}  // namespace tocsin::launch
