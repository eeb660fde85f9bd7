// The messages by which leases are granted (see lease.hpp). Any of them may be lost, duplicated or
// reordered. Times are in milliseconds. A stamp is a reading of the lease holder's clock, which
// only the holder interprets, and which it took before the grant was made.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::protocol {

// A neighbor's answer to a heartbeat. It travels in the neighbor's own heartbeats.
struct Grant {
  std::uint64_t stamp = 0;
  std::uint16_t next_in = 0;  // As that heartbeat gave it.
  // How long after `stamp` the sender's first-hand lease runs. Empty if the sender has no lease.
  std::optional<std::uint32_t> own_lease;

  static auto fields(auto& self) { return std::tie(self.stamp, self.next_in, self.own_lease); }
};

// Asks a member for a grant to each of the applicants.
struct RollCall {
  std::uint32_t view = 0;
  std::uint32_t round = 0;  // Counts from 1.
  std::vector<NodeId> applicants;

  static auto fields(auto& self) { return std::tie(self.view, self.round, self.applicants); }
};

struct RollAnswer {
  std::uint32_t round = 0;  // 0 asks the receiver to begin calling the roll.
  bool has_granted = false;
  std::optional<std::uint64_t> stamp;  // Set if the sender applies for a lease in the next round.

  static auto fields(auto& self) { return std::tie(self.round, self.has_granted, self.stamp); }
};

// A majority has granted the receiver's application.
struct RollResult {
  std::uint64_t stamp = 0;

  static auto fields(auto& self) { return std::tie(self.stamp); }
};

using RollMessage = std::variant<RollCall, RollAnswer, RollResult>;

// What a node that accepts a view change has yet to honor. Each time includes the stop margin.
struct OutstandingGrants {
  struct ToNeighbor {
    NodeId node{};
    std::uint32_t ends_in = 0;

    static auto fields(auto& self) { return std::tie(self.node, self.ends_in); }
  };

  std::uint32_t stopped_for = 0;  // How long the sender has granted nothing to anybody.
  // When the sender's grants stop counting towards a majority, for all the nodes to be evicted.
  std::uint32_t majority_ends_in = 0;
  // When each of those nodes that is the sender's neighbor can no longer have a lease from all its
  // neighbors.
  std::vector<ToNeighbor> to_neighbors;

  static auto fields(auto& self) {
    return std::tie(self.stopped_for, self.majority_ends_in, self.to_neighbors);
  }
};

}  // namespace tocsin::protocol
