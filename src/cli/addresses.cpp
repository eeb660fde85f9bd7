#include "cli/addresses.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <future>
#include <map>
#include <memory>
#include <set>
#include <thread>

#include "base/error.hpp"

namespace tocsin::cli {
namespace {

using agent::Address;
using agent::NodeAddress;

constexpr std::size_t lookups_at_once = 8;
constexpr int lookup_attempts = 3;
constexpr int free_port_attempts = 100;
constexpr std::size_t spare_ports = 63;

// The port is at the same place in both families' addresses.
in_port_t& port_field(Address& address) {
  return reinterpret_cast<sockaddr_in&>(address.storage).sin_port;
}

std::string without_port(Address address) {
  port_field(address) = 0;
  return {reinterpret_cast<const char*>(&address.storage), address.length};
}

// Prefers IPv4, so that machines which order a name's addresses differently still agree.
Address resolve(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  int status = EAI_AGAIN;
  for (int attempt = 0; attempt < lookup_attempts && status == EAI_AGAIN; ++attempt) {
    std::this_thread::sleep_for(attempt * 250ms);
    status = ::getaddrinfo(host.c_str(), nullptr, &hints, &found);
  }
  if (status != 0) {
    throw Error(
        fmt::format("unknown host {}: {}\n  Check its spelling, or give its address instead.", host,
                    ::gai_strerror(status)));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(found, ::freeaddrinfo);
  const addrinfo* chosen = found;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = found;

  Address address{.length = chosen->ai_addrlen};
  std::memcpy(&address.storage, chosen->ai_addr, address.length);
  return address;
}

std::vector<Address> resolve_all(const std::vector<std::string>& hosts) {
  std::vector<Address> addresses(hosts.size());
  std::vector<std::future<void>> lanes;
  for (std::size_t lane = 0; lane < std::min(lookups_at_once, hosts.size()); ++lane) {
    lanes.push_back(std::async(lane == 0 ? std::launch::deferred : std::launch::async, [&, lane] {
      for (std::size_t index = lane; index < hosts.size(); index += lookups_at_once) {
        addresses[index] = resolve(hosts[index]);
      }
    }));
  }
  for (std::future<void>& lane : lanes) lane.get();
  return addresses;
}

Address on_every_interface(Address address) {
  Address any{.storage = {.ss_family = address.storage.ss_family}, .length = address.length};
  port_field(any) = port_field(address);
  return any;
}

// Returns errno, or 0. A port of 0 is replaced with the one that the kernel chose.
int try_to_bind(Address& address, agent::Resources& sockets) {
  const auto open = [&address](int type) {
    return Descriptor(
        checked(::socket(address.storage.ss_family, type | SOCK_CLOEXEC, 0), "make a socket"));
  };
  sockets.stream_socket = open(SOCK_STREAM);
  sockets.datagram_socket = open(SOCK_DGRAM);
  const int stream = sockets.stream_socket.get();
  // The last job's connections linger on the port. The UDP socket still shows if it is in use.
  const int reuse = port_field(address) != 0 ? 1 : 0;
  ::setsockopt(stream, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  const bool bound =
      ::bind(stream, address.get(), address.length) == 0 &&
      ::getsockname(stream, reinterpret_cast<sockaddr*>(&address.storage), &address.length) == 0 &&
      ::bind(sockets.datagram_socket.get(), address.get(), address.length) == 0;
  return bound ? 0 : errno;
}

// Behind address translation, the listed address is not our own.
int bind_near(Address& address, agent::Resources& sockets) {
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

std::vector<NodeAddress> locate_nodes(const std::vector<std::string>& hosts,
                                      std::uint32_t nodes_per_host, std::uint16_t first_port) {
  const std::vector<Address> addresses = resolve_all(hosts);
  std::vector<NodeAddress> nodes;
  std::map<std::string, std::uint32_t> ports_taken;
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    if (addresses[host].storage.ss_family != addresses[0].storage.ss_family) {
      throw Error(
          fmt::format("of {} and {}, one has an IPv4 address and the other only IPv6\n"
                      "  Name all hosts by addresses of one kind.",
                      hosts[0], hosts[host]));
    }
    for (std::uint32_t local = 0; local < nodes_per_host; ++local) {
      NodeAddress& node = nodes.emplace_back(NodeAddress{hosts[host], addresses[host]});
      if (nodes_per_host > 1) node.name += fmt::format("-{}", local);
      if (first_port == 0) continue;
      const std::uint32_t port = first_port + ports_taken[without_port(node.address)]++;
      if (port > 65535)
        throw Error("the ports of " + hosts[host] + " run past 65535; lower --port");
      port_field(node.address) = htons(static_cast<std::uint16_t>(port));
    }
  }
  return nodes;
}

bool is_loopback(const NodeAddress& node) {
  const sockaddr_storage& storage = node.address.storage;
  if (storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr);
  }
  return ntohl(reinterpret_cast<const sockaddr_in&>(storage).sin_addr.s_addr) >> 24 ==
         IN_LOOPBACKNET;
}

bool all_on_loopback(const std::vector<NodeAddress>& nodes) {
  return std::ranges::all_of(nodes, is_loopback);
}

bool same_machine(const NodeAddress& one, const NodeAddress& other) {
  return (is_loopback(one) && is_loopback(other)) ||
         without_port(one.address) == without_port(other.address);
}

agent::Resources bind_node(std::vector<NodeAddress>& nodes, NodeId node) {
  NodeAddress& listed = nodes[index_of(node)];
  const std::uint16_t port = ntohs(port_field(listed.address));
  // Many machines resolve their own name to a loopback address, which the others cannot reach.
  const bool misleading = is_loopback(listed) && !all_on_loopback(nodes);

  agent::Resources sockets;
  int error = EADDRINUSE;
  for (int left = port == 0 ? free_port_attempts : 1; left > 0 && error == EADDRINUSE; --left) {
    Address address = misleading ? on_every_interface(listed.address) : listed.address;
    error = bind_near(address, sockets);
    if (error == 0) port_field(listed.address) = port_field(address);
  }
  if (error != 0) throw_port_error(error, port, listed.name);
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
    set_port(node.address, static_cast<std::uint16_t>(port));
    Address address = is_loopback(node) ? on_every_interface(node.address) : node.address;
    error = bind_near(address, sockets);
  }
  if (error != 0) throw_port_error(error, ports.first, node.name);
  checked(::listen(sockets.stream_socket.get(), SOMAXCONN), "listen for connections");
  return sockets;
}

// The kernel would send to one of its own addresses from that very address. Nothing is sent.
bool is_this_machine(const NodeAddress& node) {
  Address target = node.address;
  set_port(target, default_first_port);
  Address source{.length = sizeof(sockaddr_storage)};
  const Descriptor socket(::socket(target.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return is_loopback(node) ||
         (::connect(socket.get(), target.get(), target.length) == 0 &&
          ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&source.storage),
                        &source.length) == 0 &&
          without_port(source) == without_port(target));
}

Address address_of_interface(const std::string& name) {
  ifaddrs* found = nullptr;
  checked(::getifaddrs(&found), "list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(found, ::freeifaddrs);
  std::set<std::string> usable;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const ifaddrs* entry = found; entry != nullptr; entry = entry->ifa_next) {
      if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != family) continue;
      Address address{.length = static_cast<socklen_t>(family == AF_INET ? sizeof(sockaddr_in)
                                                                         : sizeof(sockaddr_in6))};
      std::memcpy(&address.storage, entry->ifa_addr, address.length);
      if (entry->ifa_name == name) return address;
      usable.insert(entry->ifa_name);
    }
  }
  throw Error(fmt::format("there is no interface {} with an address\n  These have one: {}.", name,
                          fmt::join(usable, ", ")));
}

std::string in_numbers(const Address& address) {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(address.get(), address.length, text.data(), text.size(), nullptr, 0,
                NI_NUMERICHOST);
  return text.data();
}

std::uint16_t port_of(Address address) { return ntohs(port_field(address)); }

void set_port(Address& address, std::uint16_t port) { port_field(address) = htons(port); }

}  // namespace tocsin::cli
