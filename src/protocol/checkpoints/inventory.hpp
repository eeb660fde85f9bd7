#pragma once

#include <tuple>
#include <vector>

#include "protocol/checkpoints/layout.hpp"

namespace tocsin::checkpoints {

// What one node can read of the newest flush that it knows to be confirmed.
struct StoredParts {
  Flush flush;
  Layout layout;      // Empty if the node has neither written nor read that flush.
  ShardRanges seats;  // Those whose parts are in its folder. In a shared folder that is all.

  friend bool operator==(const StoredParts&, const StoredParts&) = default;
  static auto fields(auto& self) { return std::tie(self.flush, self.layout, self.seats); }
};

// What one node's checkpoint store holds of the newest version that it knows to be committed.
struct Inventory {
  Layout committed;    // It tells which parity the node holds.
  ShardRanges shards;  // The shards that it holds in full.
  StoredParts stored;  // That may be of an older version.

  friend bool operator==(const Inventory&, const Inventory&) = default;
  static auto fields(auto& self) { return std::tie(self.committed, self.shards, self.stored); }
};

// A commit needs every node's vote. So while one node casts no new votes, the job can only have
// committed what that node knows to be committed, or what it has last voted for.
using PossibleCommits = std::vector<Layout>;

}  // namespace tocsin::checkpoints
