#pragma once

#include <cstddef>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tocsin::protocol {

// Apart from `self` and `earliest_start`, every node of a job must be given the same values.
struct Settings {
  JobId job{};
  NodeId self{};
  std::size_t node_count = 1;      // The founders. Nodes that join later do not count.
  std::size_t ranks_per_node = 0;  // The most that a founder starts with.
  // A time before which no founder can have started. Empty if they all start at the same moment.
  std::optional<Instant> earliest_start;

  // A node may be silent for this long without being evicted.
  Duration pause_tolerance = 3s;
  // The same, for a frozen agent whose kernel still answers. Empty for no limit.
  std::optional<Duration> stall_timeout = 30s;

  // How long to wait for a majority, or for a data link when no node is to blame.
  Duration outage_timeout = 5min;
  // In a small job nearly every node is a neighbor, and little needs forwarding. Tests set this,
  // to 2 or more, to make notices take several hops. It narrows the tree of an agreement too.
  std::optional<std::size_t> degree_limit;
};

}  // namespace tocsin::protocol
