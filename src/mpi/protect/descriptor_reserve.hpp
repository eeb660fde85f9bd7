#pragma once

#include <array>

#include "snapshot/image/inode.hpp"

namespace tocsin::mpi {

// A restore needs some descriptors beside those of the saved process, under the same limit. So a
// protected rank keeps that many from the program, and lets go of them only for a checkpoint.
class DescriptorReserve {
 public:
  DescriptorReserve() { take(); }

  // Takes as many as it can get.
  void take();
  void release();

 private:
  std::array<int, 36> numbers_{};
  image::Inode inode_;
};

}  // namespace tocsin::mpi
