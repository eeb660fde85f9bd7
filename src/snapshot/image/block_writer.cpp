#include "snapshot/image/block_writer.hpp"

#include <algorithm>
#include <cstring>

namespace tocsin::image {
namespace {

// Much memory rests for one interval and then changes again. So a block that has once changed must
// rest for three before it counts as still, and one that never has for only one.
constexpr std::uint16_t rests_of_still_block = 3;
constexpr std::uint16_t rests_of_new_block = rests_of_still_block - 1;

}  // namespace

void BlockWriter::write(const Region& region, Range range) {
  // The saver's own stack changes meanwhile, and so may memory that a device writes to. The hash
  // and each difference must be of the same bytes.
  std::memcpy(copy_.data(), range.pointer(), range.size());
  const ByteView bytes(copy_.data(), range.size());
  Block& block = unlisted_.front();
  unlisted_ = unlisted_.subspan(1);
  block = {.range = range, .hash = wide_hash(bytes, keys_.seed), .rests = rests_of_new_block};

  const Block* const before = find_in_history(range);
  const bool is_unchanged = before != nullptr && before->hash == block.hash;
  const bool was_resting = is_unchanged && before->rests == rests_of_still_block;
  if (before != nullptr)
    block.rests = is_unchanged ? std::min<int>(before->rests + 1, rests_of_still_block) : 0;

  if (is_unchanged && before->is_still && keys_.still_id == block_history().keys.still_id) {
    block = *before;
  } else {
    const ByteView packed = packer_.pack(bytes);
    block.is_still = was_resting && new_still_ != nullptr;
    Output& output = block.is_still ? *new_still_ : image_;
    block.offset = output.end();
    block.packed_size = packed.size();
    output.add_block(region, range, packed);
  }

  savings_ += range.size() - (block.is_still ? 0 : block.packed_size);
  if (block.is_still) {
    still_size_ += block.packed_size;
  } else if (block.rests == rests_of_still_block) {
    resting_size_ += block.packed_size;
    rested_size_ += was_resting ? block.packed_size : 0;
  }
}

const Block* BlockWriter::find_in_history(Range range) {
  while (!history_.empty() && history_.front().range.start < range.start)
    history_ = history_.subspan(1);
  return !history_.empty() && history_.front().range == range ? &history_.front() : nullptr;
}

}  // namespace tocsin::image
