#include "snapshot/image/covered_pages.hpp"

#include <sys/mman.h>

#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {

PageBytes read_covered_page(const Region& region, std::uint64_t page) {
  constexpr int read_write = PROT_READ | PROT_WRITE;
  PageBytes covered{};
  if (raw::mprotect(page, page_size, read_write) < 0) return covered;
  const bool is_locked = (region.flags & Region::locked) != 0;
  if (is_locked) system_call(SYS_munlock, page, page_size);

  PageBytes& mapped = *reinterpret_cast<PageBytes*>(page);
  const PageBytes own = mapped;
  if (raw::madvise(page, page_size, MADV_DONTNEED) == 0) {
    // A file server may have dropped the file. Then the page could not be written either.
    if (!can_read(page))
      raw::mmap(page, page_size, read_write, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    covered = mapped;
    mapped = own;
  }

  raw::mprotect(page, page_size, region.protection);
  if (is_locked) system_call(SYS_mlock2, page, page_size, region.mlock_flags());
  return covered;
}

}  // namespace tocsin::image
