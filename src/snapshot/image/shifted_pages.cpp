#include "snapshot/image/shifted_pages.hpp"

#include <linux/mempolicy.h>
#include <sys/mman.h>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/system_call.hpp"
#include "snapshot/image/unused_pages.hpp"

namespace tocsin::image {
namespace {

// In pages. A way of a second-level cache has 16 or 32, and two gaps in a row reach all of those.
constexpr std::uint64_t gap_max = 16;
constexpr int to_place = MREMAP_MAYMOVE | MREMAP_FIXED;

// If the program frees a part of a huge page, the kernel takes that part back only once memory is
// short. It does so for a cgroup's shortage since Linux 5.4, which also added MADV_PAGEOUT.
bool suit_host() {
  LineReader setting("/sys/kernel/mm/transparent_hugepage/enabled");
  return setting.next().value_or("").find("[madvise]") != std::string_view::npos &&
         system_call(SYS_madvise, 0, 0, page_out) == 0;
}

volatile char& byte_at(std::uint64_t address) { return *reinterpret_cast<volatile char*>(address); }

int numa_node_of(std::uint64_t page) {
  int node = 0;
  system_call(SYS_get_mempolicy, &node, 0, 0, page, MPOL_F_NODE | MPOL_F_ADDR);
  return node;
}

}  // namespace

ShiftedPages::ShiftedPages(std::uint64_t spare)
    : frame_((spare / huge_page_size + 2) * huge_page_size) {}

bool ShiftedPages::suits(const Region& region) {
  static const bool is_host_fit = suit_host();
  return is_host_fit && region.kind == Region::Kind::anonymous && region.memory_policy == 0 &&
         (region.flags & (Region::huge_pages | Region::grows_down | Region::locked)) == 0;
}

void ShiftedPages::plan(Range mapping, Range run) {
  for (std::uint64_t place = run.start;; place += huge_page_size) {
    place += (1 + random_() % gap_max) * page_size;
    if (place % huge_page_size == 0) place += page_size;
    if (place + huge_page_size > run.end) return;
    if (place < run.start + huge_page_size)
      system_call(SYS_madvise, mapping.start, mapping.size(), MADV_NOHUGEPAGE);
    open_places_.insert(place);
  }
}

void ShiftedPages::provide(Range pages) {
  auto place = open_places_.upper_bound(pages.start - huge_page_size);
  for (; place != open_places_.end() && *place < pages.end; place = open_places_.erase(place))
    fault_in(*place);
}

// A piece merges with its mapping again only if it has been cut from it, after the mapping's first
// write. So the small page before the place goes to the spare addresses, and its piece grows there.
// If the place itself went, it would bring a page table along, which rules out a huge page.
void ShiftedPages::fault_in(std::uint64_t place) const {
  constexpr std::uint64_t size = page_size + huge_page_size;
  const std::uint64_t home = place - page_size;
  const std::uint64_t away = frame_ - page_size;
  byte_at(home) = +byte_at(home);
  if (system_call(SYS_mremap, home, page_size, size, to_place, away) < 0) return;
  system_call(SYS_madvise, frame_, huge_page_size, MADV_HUGEPAGE);
  byte_at(frame_) = 0;
  // The kernel prefers a huge page on another NUMA node to small ones nearby.
  if (numa_node_of(frame_) != numa_node_of(away))
    system_call(SYS_madvise, frame_, huge_page_size, MADV_DONTNEED);
  require_success(system_call(SYS_madvise, frame_, huge_page_size, MADV_NOHUGEPAGE),
                  "map its memory");
  require_success(system_call(SYS_mremap, away, size, size, to_place, home), "map its memory");
}

}  // namespace tocsin::image
