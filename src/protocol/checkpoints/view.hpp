#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::checkpoints {

// The live nodes, and a tree over them with the lowest at its root. All nodes evict and admit in
// the same order, so two views with the same number are the same.
class View {
 public:
  explicit View(std::size_t node_count);

  void evict(NodeId node);
  // `node` is the next seat, so it is the root only once all older nodes are lost.
  void admit(NodeId node);

  [[nodiscard]] std::uint32_t number() const { return evicted_.size() + admitted_count_; }
  [[nodiscard]] std::size_t node_count() const { return live_.size() + evicted_.size(); }
  // Both are sorted.
  [[nodiscard]] const std::vector<NodeId>& live() const { return live_; }
  [[nodiscard]] const std::vector<NodeId>& evicted() const { return evicted_; }
  [[nodiscard]] bool is_live(NodeId node) const;

  [[nodiscard]] std::optional<NodeId> parent(NodeId node) const;
  [[nodiscard]] std::vector<NodeId> children(NodeId node) const;

 private:
  [[nodiscard]] std::size_t position_of(NodeId node) const;

  std::vector<NodeId> live_;
  std::vector<NodeId> evicted_;
  std::size_t admitted_count_ = 0;
};

}  // namespace tocsin::checkpoints
