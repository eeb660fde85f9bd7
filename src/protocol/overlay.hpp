#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "protocol/settings.hpp"
#include "protocol/shuffle.hpp"

namespace tocsin::protocol {

// Says who talks to whom: a binomial graph. The nodes sit on a ring, and each is linked to those 1,
// 2, 4, ... places away on either side. Their places are shuffled, so that a dead rack takes only a
// few of anyone's neighbors.
//
// A link to a place whose node has left moves on to the next node along the ring. No other link
// changes, so an eviction disturbs only the neighborhood of the evicted.
//
// Links are symmetric, and nodes in the same view compute the same graph.
class Overlay {
 public:
  explicit Overlay(const Settings& settings);

  void remove(std::span<const NodeId> nodes);

  [[nodiscard]] bool contains(NodeId node) const { return present_[index_of(node)]; }
  // This node's, sorted.
  [[nodiscard]] std::span<const NodeId> neighbors() const { return neighbors_; }
  // Those of any node that is present, sorted.
  [[nodiscard]] std::vector<NodeId> neighbors_of(NodeId node) const;

 private:
  struct Ring {
    Shuffle places;
    std::size_t stride = 1;
  };

  void add_neighbors(const Ring& ring, NodeId node, std::vector<NodeId>& neighbors) const;

  NodeId self_;
  std::vector<Ring> rings_;
  std::vector<bool> present_;
  std::vector<NodeId> neighbors_;
};

}  // namespace tocsin::protocol
