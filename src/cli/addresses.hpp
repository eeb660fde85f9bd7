// Where each node listens: on one port, for both UDP and TCP. All of these throw Error.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "agent/agent.hpp"

namespace tocsin::cli {

inline constexpr std::uint16_t default_first_port = 7470;

// Each host holds `nodes_per_host` consecutive nodes. Nodes with one address take the ports from
// `first_port` upwards; if that is 0, so are all their ports.
[[nodiscard]] std::vector<agent::NodeAddress> locate_nodes(const std::vector<std::string>& hosts,
                                                           std::uint32_t nodes_per_host,
                                                           std::uint16_t first_port);

[[nodiscard]] bool is_loopback(const agent::NodeAddress& node);
[[nodiscard]] bool all_on_loopback(const std::vector<agent::NodeAddress>& nodes);
[[nodiscard]] bool same_machine(const agent::NodeAddress& one, const agent::NodeAddress& other);

// Returns the sockets of one of `nodes`. If its port is 0, finds a free one and fills it in.
[[nodiscard]] agent::Resources bind_node(std::vector<agent::NodeAddress>& nodes, NodeId node);

struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
};

// Where a launcher can tell the nodes each other's ports, and the user has not chosen one, there
// are some to spare, so that jobs can share a machine.
[[nodiscard]] PortRange ports_for(std::optional<std::uint16_t> chosen, std::size_t node_count);
// Takes the first port that is free, and fills it in.
[[nodiscard]] agent::Resources listen_in_range(agent::NodeAddress& node, PortRange ports);

[[nodiscard]] bool is_this_machine(const agent::NodeAddress& node);
[[nodiscard]] agent::Address address_of_interface(const std::string& name);

[[nodiscard]] std::string in_numbers(const agent::Address& address);
[[nodiscard]] std::uint16_t port_of(agent::Address address);
void set_port(agent::Address& address, std::uint16_t port);

}  // namespace tocsin::cli
