// Which nodes share a machine, and so are lost together, and which machines are neighbours.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "protocol/checkpoints/directory.hpp"

namespace tocsin::checkpoints {

// What a node says of where it runs.
struct Location {
  NodeId node{};
  std::uint64_t kernel = 0;   // A hash of the boot id, the same under every name of a machine.
  std::uint64_t address = 0;  // A hash of the address at which others reach it, without the port.
  // The index that the host list gives it. A host that comes back is a new node in its old place,
  // and one that was never listed comes after the list.
  std::uint32_t place = 0;
  std::uint64_t rack = 0;  // A hash of its rack's name, or 0 if that has none.
  std::uint64_t room =
      UINT64_MAX;  // The bytes that it could give to checkpoints, in a job with racks.

  friend bool operator==(const Location&, const Location&) = default;
  static auto fields(auto& self) {
    return std::tie(self.node, self.kernel, self.address, self.place, self.rack, self.room);
  }
};

// Nodes with one kernel are one machine. If the whole job has one kernel, nothing can outlive its
// loss, so each address counts as a machine: a container, say. If it has one address too, as with
// plain --local-nodes, each node does.
//
// Machines are numbered in the order of their places. If hosts a, b and c began as nodes 0 to 2,
// and b has come back as node 3, then nodes 0, 3 and 2 are machines 0, 1 and 2.
// All the machines of a rack come where its first one does.
class Machines {
 public:
  Machines() = default;  // Each node is a machine, in the order of the indices.
  explicit Machines(std::vector<Location> locations);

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
  // few bytes in all, and a few more for each that has come back. Empty if it would say nothing.
  Directory nodes_;
};

}  // namespace tocsin::checkpoints
