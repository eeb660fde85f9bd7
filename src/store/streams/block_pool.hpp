#pragma once

#include <vector>

#include "store/parity/column.hpp"

namespace tocsin::store {

// Recycles the payloads of frames. The allocator would return each one to the kernel, and fault its
// pages in again for the next.
class BlockPool {
 public:
  // Its contents are unspecified.
  [[nodiscard]] Bytes take(std::size_t size) {
    Bytes block;
    if (size == block_size && !free_.empty()) {
      block = std::move(free_.back());
      free_.pop_back();
    }
    block.resize(size);
    return block;
  }
  void give_back(Bytes block) {
    if (block.size() == block_size && free_.size() < kept_max) free_.push_back(std::move(block));
  }

 private:
  static constexpr std::size_t kept_max = 16;

  std::vector<Bytes> free_;
};

}  // namespace tocsin::store
