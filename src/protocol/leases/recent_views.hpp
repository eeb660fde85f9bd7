#pragma once

#include <algorithm>
#include <cstddef>
#include <set>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/overlay.hpp"

namespace tocsin::protocol {

// The views that have ended so lately that a lease from one of their majorities may still run. A
// majority of the present view need not meet such a majority. For example, node 0 is a majority of
// two nodes, and the other two are a majority once a third has joined.
class RecentViews {
 public:
  // `memory` is how long such a lease can outlast its view.
  explicit RecentViews(Duration memory) : memory_(memory) {}

  // For each view, and for each leave notice, since quorums are then counted without its node.
  void on_change(Instant now, const Overlay& before, std::size_t admission_count) {
    if (now >= end_) {
      member_count_ = before.size();
      seat_count_ = before.node_count();
      lowest_ = before.lowest();
    }
    member_count_ += admission_count;
    end_ = now + memory_;
  }
  // For a node that does not know the recent views.
  void forget(Instant now) { end_ = now + memory_; }

  [[nodiscard]] Instant end() const { return end_; }
  // Whether those of `nodes` that were in all the recent views outnumber all the other members of
  // any of them.
  [[nodiscard]] bool is_majority_of_all(Instant now, const std::set<NodeId>& nodes) const {
    const auto count = static_cast<std::size_t>(
        std::ranges::count_if(nodes, [this](NodeId node) { return index_of(node) < seat_count_; }));
    return now >= end_ || 2 * count > member_count_ ||
           (2 * count == member_count_ && count > 0 && nodes.contains(lowest_));
  }

 private:
  Duration memory_;
  Instant end_;
  std::size_t member_count_ = 0;  // Of all the recent views together.
  std::size_t seat_count_ = 0;    // Of the oldest.
  NodeId lowest_{};
};

}  // namespace tocsin::protocol
