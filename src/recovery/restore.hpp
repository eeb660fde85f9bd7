#pragma once

#include "recovery/shard_format.hpp"
#include "recovery/version_discovery.hpp"

namespace tocsin::recovery {

// Collective. No block is overwritten until every rank has verified all of its blocks. Returns the
// rank's new history, whose versions are empty if there was no checkpoint. With `repeats`, any
// other version than that of `history` revokes the communicator.
[[nodiscard]] RankHistory restore(Communicator& comm, CheckpointClient& server,
                                  const BlockMap& blocks, RestoreScope scope,
                                  const RankHistory& history, bool repeats);

}  // namespace tocsin::recovery
