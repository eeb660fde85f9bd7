// Where each node listens: on one port, for both UDP and TCP. All of these throw Error.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "agent/network/address.hpp"

namespace tocsin::launch {

inline constexpr std::uint16_t default_first_port = 7470;

// Each host holds `nodes_per_host` consecutive nodes. Nodes that share an address get the ports
// from `first_port` upwards. If `first_port` is 0, every port is 0.
[[nodiscard]] std::vector<agent::NodeAddress> locate_nodes(const std::vector<std::string>& hosts,
                                                           std::uint32_t nodes_per_host,
                                                           std::uint16_t first_port);

// The inverse of how `locate_nodes` names a node.
[[nodiscard]] inline std::string host_of_node(const std::string& name,
                                              std::uint32_t nodes_per_host) {
  return nodes_per_host > 1 ? name.substr(0, name.rfind('-')) : name;
}

[[nodiscard]] bool is_loopback(const agent::NodeAddress& node);
[[nodiscard]] bool all_on_loopback(const std::vector<agent::NodeAddress>& nodes);
[[nodiscard]] bool same_machine(const agent::NodeAddress& one, const agent::NodeAddress& other);

// The address that this machine would send from, in order to reach that node.
[[nodiscard]] std::optional<agent::SocketAddress> source_address_towards(
    const agent::NodeAddress& node);
[[nodiscard]] bool is_this_machine(const agent::NodeAddress& node);
[[nodiscard]] agent::SocketAddress address_of_interface(const std::string& name);

[[nodiscard]] std::string in_numbers(const agent::SocketAddress& address);
// These two do not throw. The first is empty for an unknown host, and the second asks no resolver.
[[nodiscard]] std::string address_in_numbers(const std::string& host);
[[nodiscard]] bool is_name_of_loopback(const std::string& host);

}  // namespace tocsin::launch
