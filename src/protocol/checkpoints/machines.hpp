// Which nodes share a machine, and so are lost together.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "protocol/checkpoints/directory.hpp"

namespace tocsin::checkpoints {

// What a node says of where it runs. Both are hashes.
struct Location {
  NodeId node{};
  std::uint64_t kernel = 0;   // Of the boot id, which is the same under every name of a machine.
  std::uint64_t address = 0;  // Of the address at which the others reach it, without the port.

  friend bool operator==(const Location&, const Location&) = default;
  static auto fields(auto& self) { return std::tie(self.node, self.kernel, self.address); }
};

// Nodes with one kernel are one machine. If the whole job has one kernel, nothing can outlive its
// loss, so each address counts as a machine: a container, say. If it has one address too, as with
// plain --local-nodes, each node does.
class Machines {
 public:
  Machines() = default;  // Each node is a machine.
  explicit Machines(std::vector<Location> locations);

  // Whether some machine has several nodes.
  [[nodiscard]] bool are_shared() const { return nodes_ != Directory(); }
  // A number that is equal for the nodes of one machine.
  [[nodiscard]] std::size_t of(NodeId node) const;
  [[nodiscard]] std::size_t count_among(const std::vector<NodeId>& nodes) const;
  [[nodiscard]] std::size_t most_nodes_on_one() const;
  // For one that came from a file or from another node.
  [[nodiscard]] bool is_within(std::size_t node_count) const {
    return nodes_.is_within(node_count, node_count);
  }

  friend auto operator<=>(const Machines&, const Machines&) = default;
  static auto fields(auto& self) { return std::tie(self.nodes_); }

 private:
  // Assigns nodes to machines as a Directory assigns shards to nodes, so that equal machines take a
  // few bytes in all. Empty if no machine has several.
  Directory nodes_;
};

}  // namespace tocsin::checkpoints
