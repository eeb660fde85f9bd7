#pragma once

#include <tuple>
#include <vector>

#include "protocol/checkpoints/layout.hpp"

namespace tocsin::checkpoints {

// What one node's checkpoint store holds of the newest version that it knows to be committed.
struct Inventory {
  Layout committed;                // It tells which parity the node holds.
  ShardRanges shards;              // The shards that it holds in full.
  bool is_on_shared_disk = false;  // That version is, so no loss of nodes can take it.

  friend bool operator==(const Inventory&, const Inventory&) = default;
  static auto fields(auto& self) {
    return std::tie(self.committed, self.shards, self.is_on_shared_disk);
  }
};

// A commit needs every node's vote. So while one node casts no new votes, the job can only have
// committed what that node knows to be committed, or what it has last voted for.
using PossibleCommits = std::vector<Layout>;

}  // namespace tocsin::checkpoints
