#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "protocol/membership/view_log.hpp"
#include "protocol/permutation.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// The overlay graph that heartbeats and the flood use. All nodes sit on each of several rings, in a
// different pseudo-random order on each, and are linked to the nodes next to them, as in Rapid's
// monitoring topology (ATC 2018). The result is an expander: at 512 nodes, 16 links each put nearly
// every node within three hops, and a dead rack takes only a few of any node's neighbors. The
// binomial graph that ULFM uses needs five hops at that size.
//
// When a node is evicted, each ring closes over the gap. So the graph stays connected, the degree
// never exceeds two per ring, and no link between survivors is dropped. In a job too small to fill
// that degree, the graph is complete.
//
// A node that joins takes the lowest vacant place on the rings, so it gets the links of a node that
// was lost. If no place is vacant the rings are drawn again, one longer, and other links may
// change.
//
// Links are symmetric, and nodes in the same view compute the same graph.
class Overlay {
 public:
  // An adjacency table with rows of equal length. A row may repeat a neighbor, or be padded with
  // the node itself.
  struct Map {
    std::size_t degree = 0;
    std::vector<NodeId> neighbors;

    [[nodiscard]] std::span<const NodeId> neighbors_of(NodeId node) const {
      return std::span(neighbors).subspan(index_of(node) * degree, degree);
    }
  };

  explicit Overlay(const Settings& settings, std::span<const ViewChange> history = {});

  void remove(std::span<const NodeId> nodes);

  void apply(const ViewChange& change);

  // Includes evicted nodes.
  [[nodiscard]] std::size_t node_count() const { return present_.size(); }
  // The number of nodes that are present, and the first of them.
  [[nodiscard]] std::size_t size() const { return present_count_; }
  [[nodiscard]] NodeId lowest() const { return node_at(lowest_); }
  // The length of each ring: the most nodes that were ever present at once.
  [[nodiscard]] std::size_t place_count() const { return place_count_; }
  [[nodiscard]] bool contains(NodeId node) const {
    return index_of(node) < present_.size() && present_[index_of(node)];
  }
  // This node's, sorted.
  [[nodiscard]] std::span<const NodeId> neighbors() const { return neighbors_; }
  // Those of any node that is present, sorted.
  [[nodiscard]] std::vector<NodeId> neighbors_of(NodeId node) const;
  // The nodes that would become this node's neighbors if `suspects` were evicted, up to two
  // positions further along each ring. The argument and the result are sorted.
  [[nodiscard]] std::vector<NodeId> neighbors_beyond(std::span<const NodeId> suspects) const;
  [[nodiscard]] Map map() const;
  [[nodiscard]] bool is_complete() const { return present_count_ - 1 <= 2 * rings_.size(); }
  // The number of links from a node that is present to the farthest other. It takes O(nodes).
  [[nodiscard]] int hops_max(NodeId from) const;

 private:
  // The next node that is present, going round the ring from `node` in steps of `step` positions.
  [[nodiscard]] NodeId next_on(const Permutation& ring, NodeId node, std::size_t step) const;

  void add(NodeId node);
  void draw_rings(std::size_t count);
  // The last node to take that place, which may have been evicted since.
  [[nodiscard]] NodeId node_in(std::size_t place) const;
  [[nodiscard]] std::size_t place_of(NodeId node) const;

  NodeId self_;
  JobId job_;
  std::size_t place_count_;
  // A founder's place is its index, so these two hold only the nodes that have joined.
  std::map<std::size_t, NodeId> newcomer_by_place_;
  std::map<NodeId, std::size_t> place_by_newcomer_;
  std::vector<Permutation> rings_;  // Each maps a node's place to its position on the ring.
  std::vector<bool> present_;
  std::size_t present_count_;
  std::size_t lowest_ = 0;
  std::vector<NodeId> neighbors_;
};

}  // namespace tocsin::protocol
