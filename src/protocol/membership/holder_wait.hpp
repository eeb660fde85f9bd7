#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tocsin::protocol::paxos {

// The nodes that a proposer would evict, but for the checkpoint that they hold.
struct AwaitedHolders {
  std::vector<NodeId> nodes;       // Sorted. Empty if there is no such node.
  std::uint32_t milliseconds = 0;  // How long that has been so.

  static auto fields(auto& self) { return std::tie(self.nodes, self.milliseconds); }
};

// What this node knows of the wait for those nodes (paths/checkpoint_guard.hpp). It outlasts a
// ballot, and expires unless a proposer keeps renewing it. It does not end the wait: the witnesses
// do, when they have had no answer for the outage timeout.
class HolderWait {
 public:
  void renew(Instant now, const AwaitedHolders& awaited) {
    advance(now);
    since_ = std::min(now - duration(now), now - std::chrono::milliseconds(awaited.milliseconds));
    nodes_ = awaited.nodes;
    renewed_ = now;
  }
  void forget(NodeId node) { std::erase(nodes_, node); }
  void advance(Instant now) {
    if (now - renewed_ >= proposer_change_max) nodes_.clear();
  }

  [[nodiscard]] bool is_on() const { return !nodes_.empty(); }
  [[nodiscard]] bool awaits(NodeId node) const { return std::ranges::binary_search(nodes_, node); }
  [[nodiscard]] Duration duration(Instant now) const { return is_on() ? now - since_ : 0s; }
  [[nodiscard]] const std::vector<NodeId>& nodes() const { return nodes_; }

 private:
  static constexpr Duration proposer_change_max = 3s;

  std::vector<NodeId> nodes_;
  Instant since_;
  Instant renewed_;
};

}  // namespace tocsin::protocol::paxos
