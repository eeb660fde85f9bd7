#pragma once

#include <array>
#include <cstddef>
#include <new>

namespace tocsin::mpi {

// A base that keeps the memory of deleted `T`s for the next, so that a program which starts and
// completes requests in a loop never reaches the allocator. The library's lock guards it.
template <typename T>
class Recycled {
 public:
  static void* operator new(std::size_t size) {
    return count_ > 0 ? blocks_[--count_] : ::operator new(size);
  }
  static void operator delete(void* block) {
    if (count_ < blocks_.size()) {
      blocks_[count_++] = block;
    } else {
      ::operator delete(block);
    }
  }

 private:
  static inline std::array<void*, 256> blocks_;
  static inline std::size_t count_ = 0;
};

}  // namespace tocsin::mpi
