// Chooses the nodes that rebuild the shards which no live node holds, or copy those which only
// leavers hold. They begin at the eviction, and do not wait for the program to restore.
#pragma once

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// Sees to it that each missing shard of `layout` has an heir. `source` is empty for the committed
// layout. Returns false if some shard cannot be rebuilt, or no node has room for it.
bool adopt_missing_shards(RootStep& step, const Layout& layout, const LoadedLayout& source = {});

// The heirs that were chosen for the committed version, if that is `version`.
[[nodiscard]] Directory heirs_of(const Watermarks& watermarks, const Version& version);
// Whether one of those has yet to rebuild its shards, and still can. A node that got a shard first
// because its ranks asked for it would otherwise own that one beside its own.
[[nodiscard]] bool awaits_heirs(const RootStep& step, const Version& version);

}  // namespace tocsin::checkpoints
