// After a shrink, a rank may need a few blocks of every shard. If it fetched those shards, each
// node would receive and hold the whole job's state. So one rank reads each shard, on the node that
// holds it if there is one, and sends the others their blocks.
#pragma once

#include <map>
#include <vector>

#include "base/mapping.hpp"
#include "recovery/collectives.hpp"
#include "recovery/shard_format.hpp"
#include "recovery/version_discovery.hpp"

namespace tocsin::recovery {

// Chooses the rank that reads a shard for the others. All ranks choose alike.
class ShardReaders {
 public:
  explicit ShardReaders(const Communicator& comm);

  [[nodiscard]] int reader_of(const ShardLocation& shard) const;

 private:
  int rank_count_;
  std::map<NodeId, std::vector<int>> ranks_by_node_;
};

struct ReceivedBlocks {
  Mapping memory;
  SavedBlocks blocks;
};

// Collective. Sends each rank its blocks, and returns those that were sent to this one.
[[nodiscard]] ReceivedBlocks exchange_blocks(Communicator& comm,
                                             const std::map<int, SavedBlocks>& to);

}  // namespace tocsin::recovery
