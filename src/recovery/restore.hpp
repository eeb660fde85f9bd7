#pragma once

#include "recovery/shard_format.hpp"
#include "recovery/version_discovery.hpp"

namespace tocsin::recovery {

// Collective. No block is overwritten until every rank has verified all of its blocks. Returns the
// rank's new history, whose versions are empty if there was no checkpoint.
[[nodiscard]] RankHistory restore(Communicator& comm, CheckpointClient& server,
                                  const BlockMap& blocks, RestoreScope scope,
                                  const RankHistory& history);

}  // namespace tocsin::recovery
