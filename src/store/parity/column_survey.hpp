#pragma once

#include <functional>

#include "store/context.hpp"

namespace tocsin::store {

// Has the workers look over this node's column before it is encoded in `layout`, and calls `done`
// on the server's thread, never at once.
//
// A new version is compared with the committed one, byte by byte, to find the blocks that have
// changed. The committed version itself, which is encoded again after a loss, is verified instead,
// and damaged shards are dropped: their new parity would replace one that can still rebuild them.
void survey_column(const ServerContext& context, const Layout& layout, const Manifest& manifest,
                   std::function<void(ColumnChanges)> done);

}  // namespace tocsin::store
