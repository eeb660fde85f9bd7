// LZ4, for the shards on which it pays. Numbers that a model has computed hardly compress, and
// trying would cost more than sending them. A field that is the same along one axis compresses so
// well that little is left to code, send and write.
#pragma once

#include "store/memory/buffer_pool.hpp"
#include "store/memory/shard.hpp"

namespace tocsin::store {

// Compresses a shard that was just published, if a sample shows that this is worth it and there is
// room. The original is kept beside it, so that a restore on this node stays a copy.
void compress_if_worthwhile(Shard& shard, const BufferPool& buffers);

// Recreates the original of a compressed shard that lacks it. Throws NoRoom. What cannot be decoded
// is left for the reader's checksum to find.
void expand(Shard& shard, const BufferPool& buffers);

}  // namespace tocsin::store
