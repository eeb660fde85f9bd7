// Which nodes share a rack that the user or the scheduler has named, and so may be lost together.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/checkpoints/directory.hpp"
#include "protocol/checkpoints/machines.hpp"

namespace tocsin::checkpoints {

// A rack with over half of the nodes is left out. The job would lose its majority with it, and
// parity against its loss would have to fit on the few other nodes.
class Racks {
 public:
  Racks() = default;
  // The racks of `nodes`, which is sorted. Those that have no rack need not be among `locations`.
  Racks(std::vector<Location> locations, const std::vector<NodeId>& nodes);

  // A number that is equal for the nodes of one rack.
  [[nodiscard]] std::optional<std::size_t> of(NodeId node) const;
  [[nodiscard]] std::size_t most_nodes_in_one() const { return nodes_.most_on_one_node(); }
  // For one that came from a file or from another node.
  [[nodiscard]] bool is_within(std::size_t node_count) const {
    return nodes_.is_within(node_count, node_count);
  }

  friend auto operator<=>(const Racks&, const Racks&) = default;
  static auto fields(auto& self) { return std::tie(self.nodes_); }

 private:
  Directory nodes_;  // Assigns nodes to racks, so that equal racks take a few bytes in all.
};

}  // namespace tocsin::checkpoints
