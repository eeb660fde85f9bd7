#include "launch/addresses.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <future>
#include <map>
#include <memory>
#include <set>
#include <thread>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/time.hpp"
#include "launch/hosts.hpp"

namespace tocsin::launch {
namespace {

using agent::NodeAddress;
using agent::SocketAddress;

constexpr std::size_t lookups_at_once = 8;
constexpr int lookup_attempts = 3;

std::string without_port(SocketAddress address) {
  address.set_port(0);
  return {reinterpret_cast<const char*>(&address.storage), address.length};
}

// Prefers IPv4, so that machines which order a name's addresses differently still agree.
SocketAddress resolve(const std::string& host) {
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

  SocketAddress address{.length = chosen->ai_addrlen};
  std::memcpy(&address.storage, chosen->ai_addr, address.length);
  return address;
}

std::vector<SocketAddress> resolve_all(const std::vector<std::string>& hosts) {
  std::vector<SocketAddress> addresses(hosts.size());
  std::vector<std::future<void>> threads;
  for (std::size_t thread = 0; thread < std::min(lookups_at_once, hosts.size()); ++thread) {
    threads.push_back(
        std::async(thread == 0 ? std::launch::deferred : std::launch::async, [&, thread] {
          for (std::size_t index = thread; index < hosts.size(); index += lookups_at_once) {
            addresses[index] = resolve(hosts[index]);
          }
        }));
  }
  for (std::future<void>& thread : threads) thread.get();
  return addresses;
}

}  // namespace

std::vector<NodeAddress> locate_nodes(const std::vector<std::string>& hosts,
                                      std::uint32_t nodes_per_host, std::uint16_t first_port) {
  const std::vector<SocketAddress> addresses = resolve_all(hosts);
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
      node.address.set_port(static_cast<std::uint16_t>(port));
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

// Connecting a UDP socket sends nothing.
std::optional<SocketAddress> source_address_towards(const NodeAddress& node) {
  SocketAddress target = node.address;
  target.set_port(default_first_port);
  SocketAddress source{.length = sizeof(sockaddr_storage)};
  const Descriptor socket(::socket(target.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), target.get(), target.length) < 0 ||
      ::getsockname(socket.get(), source.get(), &source.length) < 0) {
    return std::nullopt;
  }
  return source;
}

// For a local destination, the kernel picks that same address as the source.
bool is_this_machine(const NodeAddress& node) {
  if (is_loopback(node)) return true;
  const std::optional<SocketAddress> source = source_address_towards(node);
  return source && without_port(*source) == without_port(node.address);
}

SocketAddress address_of_interface(const std::string& name) {
  ifaddrs* found = nullptr;
  checked(::getifaddrs(&found), "list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(found, ::freeifaddrs);
  std::set<std::string> usable;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const ifaddrs* entry = found; entry != nullptr; entry = entry->ifa_next) {
      if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != family) continue;
      SocketAddress address{.length = static_cast<socklen_t>(
                                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6))};
      std::memcpy(&address.storage, entry->ifa_addr, address.length);
      if (entry->ifa_name == name) return address;
      usable.insert(entry->ifa_name);
    }
  }
  throw Error(fmt::format("there is no interface {} with an address\n  These have one: {}.", name,
                          fmt::join(usable, ", ")));
}

std::string in_numbers(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(address.get(), address.length, text.data(), text.size(), nullptr, 0,
                NI_NUMERICHOST);
  return text.data();
}

std::string address_in_numbers(const std::string& host) try {
  return in_numbers(resolve(host));
} catch (const Error&) {
  return {};
}

bool is_name_of_loopback(const std::string& host) {
  return short_name(host) == "localhost" || host.starts_with("127.") || host == "::1";
}

}  // namespace tocsin::launch
