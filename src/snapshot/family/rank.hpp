// What a rank does for its relatives. Nothing here allocates, so its own threads may be parked.
#pragma once

#include <cstddef>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "snapshot/family/forked_library.hpp"
#include "snapshot/image/image.hpp"

namespace tocsin::snapshot::family {

// What a restored rank is given, as indices into `image::Saved::passed`.
enum PassedDescriptor : std::size_t {
  passed_channel,
  passed_checkpoint_channel,
  passed_regions,
  passed_relatives,
  passed_count
};

// Call it when the rank is parked, and release_relatives() afterwards, even if there is an
// obstacle. It waits up to `patience` for one that is busy.
[[nodiscard]] image::MaybeObstacle park_relatives(Duration patience);

struct SavedRelatives {
  image::MaybeObstacle obstacle;
  std::uint64_t offset = 0;              // Where the rank's own image goes.
  std::uint64_t resident = 0;            // What their restore adds to the rank's own memory.
  std::span<const image::Inode> shared;  // For its `image::Exclusions`.
};
// It may be called again, for another shard, for as long as they are parked.
[[nodiscard]] SavedRelatives save_relatives(int shard);

void release_relatives();

// Has the tracer learn the old ids of a restored rank and its relatives, before any rank goes on.
void announce_restored(NodeId logical_node);
// In a restored rank, instead of release_relatives(). It takes the descriptor `passed_relatives`.
// The children that the rank has forked map `regions` again.
void release_restored_relatives(int passed, std::span<const MovedRegion> regions);

}  // namespace tocsin::snapshot::family
