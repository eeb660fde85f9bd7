#include "snapshot/image/unused_pages.hpp"

#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <algorithm>

#include "base/shard_memory.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

// The argument of PAGEMAP_SCAN, which Linux 6.7 added. This one finds the first page that is
// present or swapped.
struct PageScan {
  std::uint64_t size = sizeof(PageScan);
  std::uint64_t flags = 0;
  Range range;
  std::uint64_t walk_end = 0;
  Range* found = nullptr;  // Three words, of which the first two are a range.
  std::uint64_t found_count_max = 1;
  std::uint64_t page_count_max = 1;
  std::uint64_t inverted = 0;
  std::uint64_t all_of = 0;
  std::uint64_t any_of = 8 | 16;  // PAGE_IS_PRESENT | PAGE_IS_SWAPPED
  std::uint64_t returned = 0;
};

void advise(Range range, int advice) { raw::madvise(range.pointer(), range.size(), advice); }

}  // namespace

bool may_have_swap() {
  struct sysinfo host {};
  return system_call(SYS_sysinfo, &host) != 0 || host.totalswap != 0;
}

// MADV_PAGEOUT splits each huge page that it cannot take, and only smaps tells of freed pages, for
// a mapping as a whole. So every other 2 MiB gets another flag for a moment, which makes each a
// mapping of its own. The two ends keep theirs, so that they cannot merge with their neighbours.
void drop_freed_pages(const Region& mapping, bool has_huge_pages) {
  const Range whole = mapping.range;
  if (may_have_swap()) return;
  if (!has_huge_pages) return advise(whole, page_out);

  const bool is_dumped = (mapping.flags & Region::no_dump) == 0;
  for (std::uint64_t frame = (whole.start / huge_page_size + 1) * huge_page_size;
       frame + huge_page_size < whole.end; frame += 2 * huge_page_size)
    advise({frame, frame + huge_page_size}, is_dumped ? MADV_DONTDUMP : MADV_DODUMP);
  LineReader lines("/proc/self/smaps");
  Range part;
  for (auto line = lines.next(); line && part.start < whole.end; line = lines.next()) {
    std::string_view rest = *line;
    const std::string_view key = take_word(rest);
    if (!key.ends_with(':')) part = parse_maps_line(*line).region.range;
    if (key == "LazyFree:" && part.overlaps(whole) && take_number(rest) > 0) advise(part, page_out);
  }
  advise(whole, is_dumped ? MADV_DODUMP : MADV_DONTDUMP);
}

// A kernel without PAGEMAP_SCAN has no guard pages either, so without swap mincore(2) shows all.
std::uint64_t untouched_size(int pagemap, Range range) {
  std::array<Range, 2> found{};
  PageScan scan{.range = range, .found = found.data()};
  const long count = system_call(SYS_ioctl, pagemap, _IOWR('f', 16, PageScan), &scan);
  if (count >= 0) return (count > 0 ? found[0].start : range.end) - range.start;
  if (count != -ENOTTY || may_have_swap()) return 0;

  static constexpr std::array<std::uint8_t, 4096> none{};
  std::array<std::uint8_t, none.size()> residency{};
  constexpr std::uint64_t step = none.size() * page_size;
  std::uint64_t size = 0;
  while (size + step <= range.size() &&
         system_call(SYS_mincore, range.start + size, step, residency.data()) == 0 &&
         residency == none)
    size += step;
  return size;
}

}  // namespace tocsin::image
