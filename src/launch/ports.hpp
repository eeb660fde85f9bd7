// Binds a node's port, for both UDP and TCP. All of these throw Error.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "agent/agent.hpp"

namespace tocsin::launch {

// Returns the sockets of one of `nodes`. If its port is 0, finds a free one and fills it in. If its
// port is in use, waits up to `patience` for it.
[[nodiscard]] agent::Resources bind_node(std::vector<agent::NodeAddress>& nodes, NodeId node,
                                         Duration patience = 0s);

// For a machine that asks to join. Takes the first port from `first_port` that is free, and to
// which none of the `listed` nodes may come back, and fills it in.
[[nodiscard]] agent::Resources bind_unlisted_node(agent::NodeAddress& node,
                                                  const std::vector<agent::NodeAddress>& listed,
                                                  std::uint16_t first_port);

struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
};

// The ports to try when a launcher distributes the port numbers. Unless the user has chosen a port,
// the range has extra ports, so that several jobs can share a machine.
[[nodiscard]] PortRange ports_for(std::optional<std::uint16_t> chosen, std::size_t node_count);
// Takes the first port that is free, and fills it in.
[[nodiscard]] agent::Resources listen_in_range(agent::NodeAddress& node, PortRange ports);

}  // namespace tocsin::launch
