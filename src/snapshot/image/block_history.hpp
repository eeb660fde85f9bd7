// The blocks of a process's last image, from which its next save knows what has not changed.
//
// They are in a mapping that is no part of any image. A restored process gets those of the image
// that it has come from, so it goes on using that image's still segment.
#pragma once

#include <span>

#include "snapshot/image/format.hpp"

namespace tocsin::image {

struct BlockHistory {
  // The blocks are for the caller to fill in. There are none if memory is lacking.
  [[nodiscard]] static BlockHistory allocate(std::size_t count, const BlockKeys& keys);
  void release() const;
  // Makes this the process's history, in place of one that has been released or never restored.
  // If it has not got one of our own addresses, it is released instead.
  void adopt() const;

  [[nodiscard]] Range area() const { return Range::of(blocks.data(), blocks.size_bytes()); }

  std::span<Block> blocks;
  BlockKeys keys;
};

[[nodiscard]] const BlockHistory& block_history();

}  // namespace tocsin::image
