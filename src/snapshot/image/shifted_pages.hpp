// Fills fresh memory with huge pages that a program cannot tell from small ones.
//
// With all cores at it, faulting in small pages takes longer than copying them twice, and freeing
// them at the next rollback takes another copy. A huge page costs neither. But at its usual place,
// an address and its physical address agree in their low 21 bits, so arrays whose sizes are powers
// of two collide in the caches. So each huge page is faulted in elsewhere, and then moved to an
// address that is no multiple of its size, with a random number of small pages before it:
//
//   | 3 small | huge page | 11 small | huge page | 6 small | huge page | the rest, small |
//
// The kernel then maps it as 512 small pages, and it all stays one mapping. See
// journal/rollback-speed.md.
#pragma once

#include <cstdint>
#include <random>
#include <set>

#include "base/shard_memory.hpp"
#include "snapshot/image/format.hpp"

namespace tocsin::image {

class ShiftedPages {
 public:
  static constexpr std::uint64_t spare_size = 3 * huge_page_size;

  // `spare` is the start of so much reserved address space.
  explicit ShiftedPages(std::uint64_t spare);

  // Whether the region would otherwise get small pages, on a host that has huge ones.
  [[nodiscard]] static bool suits(const Region& region);
  // Chooses places in `run`, which is a part of the untouched `mapping`. That mapping is left under
  // MADV_NOHUGEPAGE, since no call takes back MADV_HUGEPAGE, and its pieces must agree to merge.
  void plan(Range mapping, Range run);
  // Call it before writing to `pages`. Where the kernel has no huge page, they are left untouched.
  void provide(Range pages);

 private:
  void fault_in(std::uint64_t place) const;

  std::uint64_t frame_;                  // Where huge pages are faulted in.
  std::set<std::uint64_t> open_places_;  // The starts of those that have yet to be provided.
  std::minstd_rand random_;
};

}  // namespace tocsin::image
