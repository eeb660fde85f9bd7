#pragma once

#include <atomic>

#include "base/mapping.hpp"
#include "store/memory/block_checksums.hpp"
#include "store/memory/loan.hpp"

namespace tocsin::store {

// A copy of a process image on its way to the checkpoint folder, so that the rank need not wait for
// the file server. Its pages are marked MADV_FREE. If the ranks grow, the kernel takes them back
// before it kills anything, and they then read as zeros, which the checksums show.
class StagedImage {
 public:
  // Makes room for an image of that size, and drops what was copied before.
  void resize(std::uint64_t size);
  // Faults pages in ahead of the pause. Like `copy`, it is for Workers::run_on_blocks.
  void populate(std::uint64_t offset, std::size_t size) const;
  void copy(const Loan& loan, std::uint64_t offset, std::size_t size);
  // Moves the next bytes out, and frees their pages. Throws Error if the image is no longer whole.
  void take(std::uint64_t offset, std::span<std::byte> piece);
  // Makes `take` fail. May be called on any thread.
  void discard() { is_whole_ = false; }

 private:
  // Gives `advice` for the huge page that the block completes, if any. To advise less splits it.
  void advise_after(std::uint64_t offset, std::size_t size, int advice) const;

  Mapping mapping_;
  std::span<std::byte> bytes_;  // The image's part of it, which begins with a huge page.
  BlockChecksums checksums_;
  std::atomic<bool> is_whole_ = true;
};

}  // namespace tocsin::store
