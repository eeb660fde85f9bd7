#pragma once

#include <atomic>

namespace tocsin::mpi {

// Masks the trap of inexact results while it lives, as `gfortran -ffpe-trap=inexact` sets it. Even
// the growth of a hash table would raise it.
class InexactResults {
 public:
  InexactResults() {
    if (may_trap_.load(std::memory_order_relaxed)) [[unlikely]] {
      has_masked_ = mask();
    }
  }
  InexactResults(const InexactResults&) = delete;
  ~InexactResults() {
    if (has_masked_) [[unlikely]] {
      unmask();
    }
  }

 private:
  // Returns whether the trap was set.
  [[nodiscard]] static bool mask();
  static void unmask();

  // Cleared for good if the program has not set the trap by its first call after MPI_Init.
  static constinit inline std::atomic<bool> may_trap_ = true;

  bool has_masked_ = false;
};

}  // namespace tocsin::mpi
