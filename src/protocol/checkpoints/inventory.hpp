#pragma once

#include <tuple>

#include "protocol/checkpoints/layout.hpp"

namespace tocsin::checkpoints {

// What one node's checkpoint store holds of the newest version that it knows to be committed.
struct Inventory {
  Layout committed;    // It tells which parity the node holds.
  ShardRanges shards;  // The shards that it holds in full.

  friend bool operator==(const Inventory&, const Inventory&) = default;
  static auto fields(auto& self) { return std::tie(self.committed, self.shards); }
};

}  // namespace tocsin::checkpoints
