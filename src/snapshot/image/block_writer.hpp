#pragma once

#include <array>
#include <span>

#include "base/packing.hpp"
#include "snapshot/image/block_history.hpp"
#include "snapshot/image/output.hpp"

namespace tocsin::image {

// Hashes, packs and writes each block while it is in the cache. It is too large for a stack.
class BlockWriter {
 public:
  // It lists the blocks in `table`. `new_still` is null unless a still segment is being made.
  BlockWriter(const BlockHistory& table, Output& image, Output* new_still)
      : keys_(table.keys), unlisted_(table.blocks), image_(image), new_still_(new_still) {}

  // Call it for each block, in order of address.
  void write(const Region& region, Range range);

  // These are as in ImageTally.
  [[nodiscard]] std::uint64_t still_size() const { return still_size_; }
  [[nodiscard]] std::uint64_t resting_size() const { return resting_size_; }
  // The part of that which the last image had found resting too.
  [[nodiscard]] std::uint64_t rested_size() const { return rested_size_; }
  // How much longer the image would be with all the blocks in it, as they are.
  [[nodiscard]] std::uint64_t savings() const { return savings_; }

 private:
  [[nodiscard]] const Block* find_in_history(Range range);

  BlockKeys keys_;
  std::span<Block> unlisted_;
  std::span<const Block> history_ = block_history().blocks;  // From the last address on.
  Output& image_;
  Output* new_still_;
  std::uint64_t still_size_ = 0;
  std::uint64_t resting_size_ = 0;
  std::uint64_t rested_size_ = 0;
  std::uint64_t savings_ = 0;
  Packer packer_;
  alignas(packing_unit) std::array<std::byte, Block::size_max> copy_;
};

}  // namespace tocsin::image
