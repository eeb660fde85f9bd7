// Where each node listens: on one port, for both UDP and TCP. All of these throw Error.
#pragma once

#include <cstdint>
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

[[nodiscard]] bool all_on_loopback(const std::vector<agent::NodeAddress>& nodes);
[[nodiscard]] bool same_machine(const agent::NodeAddress& one, const agent::NodeAddress& other);

// Returns the sockets of one of `nodes`. If its port is 0, finds a free one and fills it in.
[[nodiscard]] agent::Resources bind_node(std::vector<agent::NodeAddress>& nodes, NodeId node);

}  // namespace tocsin::cli
