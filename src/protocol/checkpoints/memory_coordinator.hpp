// The root's decisions about versions in memory. One rule protects a new version, restores the
// redundancy that a lost node took with it, protects a version that was read from disk, and
// relieves nodes that are about to leave: the newest version whose shards are all on nodes that
// stay gets a layout on those nodes, for the present view.
#pragma once

#include <cstdint>

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// While no node holds more than this, a version is copied. Coding would save little memory, and a
// lost node's shards would pass through a whole group instead of coming from one node.
inline constexpr std::uint64_t copied_bytes_max = 4 << 20;

// Commits and confirms layouts, and issues new ones.
void coordinate_memory(RootStep& step);

// Whether nodes are to report where they run. The first layout of each view takes its machines from
// those reports, and later ones copy them.
[[nodiscard]] bool needs_locations(const Watermarks& watermarks, const View& view);

// Whether every shard of `version` is on some live node.
[[nodiscard]] bool is_complete(const Progress& job, const Version& version);

// Gives each shard of `version` to one of the nodes that hold it; to the same as `preferred` does,
// where it can, then as `heirs` does, and then to a node that has none.
[[nodiscard]] Directory choose_owners(const Progress& job, const Version& version,
                                      const Directory& preferred = {}, const Directory& heirs = {});

// Whether the committed layout spans the present view, with all its shards and parity in place.
[[nodiscard]] bool is_fully_redundant(const RootStep& step);

}  // namespace tocsin::checkpoints
