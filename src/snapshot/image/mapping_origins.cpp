#include "snapshot/image/mapping_origins.hpp"

#include <fcntl.h>

#include <algorithm>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

constexpr int fixed_move = MREMAP_MAYMOVE | MREMAP_FIXED;

// mremap(2) grows nothing across two mappings.
bool are_one_mapping(std::uint64_t two_pages) {
  const long result = system_call(SYS_mremap, two_pages, 2 * page_size, 3 * page_size, 0);
  if (result >= 0) system_call(SYS_munmap, two_pages + 2 * page_size, page_size);
  return result >= 0 || result == -ENOMEM;
}

// Mappings that differ in any of these are not joined either.
void make_alike(std::uint64_t page, const Region& region) {
  for (const auto& [flag, advice] : Region::advice_by_flag) {
    if ((region.flags & flag) != 0) system_call(SYS_madvise, page, page_size, advice);
  }
  if ((region.flags & Region::locked) != 0)
    system_call(SYS_mlock2, page, page_size, region.mlock_flags());
}

// `two_pages` stand for the first two of `region`. This maps the one at `index` anew, through the
// descriptor, and tells whether the kernel joins it with the other.
bool joins(const Region& region, int descriptor, std::uint64_t two_pages, std::uint64_t index) {
  const std::uint64_t probe = two_pages + index * page_size;
  const bool is_shared = (region.flags & Region::shared) != 0;
  const int flags = MAP_FIXED | probe_mapping_flags | (is_shared ? MAP_SHARED : MAP_PRIVATE) |
                    ((region.flags & Region::no_reserve) != 0 ? MAP_NORESERVE : 0);
  const auto joins_if_made_with = [&](std::uint32_t protection) {
    if (system_call(SYS_mmap, probe, page_size, protection, flags, descriptor,
                    region.file_offset + index * page_size) < 0)
      return false;
    if (protection != region.protection)
      system_call(SYS_mprotect, probe, page_size, region.protection);
    make_alike(probe, region);
    return std::ranges::any_of(std::array{MADV_NORMAL, MADV_SEQUENTIAL, MADV_RANDOM}, [&](int way) {
      system_call(SYS_madvise, probe, page_size, way);
      return are_one_mapping(two_pages);
    });
  };
  // A private mapping that has once been writable stays charged, which sets it apart.
  return joins_if_made_with(region.protection) ||
         (!is_shared && (region.protection & PROT_WRITE) == 0 && joins_if_made_with(PROT_WRITE));
}

// A shared mapping can be duplicated. Of a private one, the first page has to be borrowed. Newer
// kernels join one that has been written only at its own address, so the gap is tried too.
bool is_made_through(const Region& region, int descriptor) {
  const long scratch =
      system_call(SYS_mmap, 0, 2 * page_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (scratch < 0) return false;
  const std::uint64_t start = region.range.start;
  const std::uint64_t size = (region.flags & Region::shared) != 0 ? 0 : page_size;
  const bool has_sample = system_call(SYS_mremap, start, size, page_size, fixed_move, scratch) >= 0;
  bool is_same = has_sample && joins(region, descriptor, scratch, 1);
  system_call(SYS_munmap, scratch + page_size, page_size);
  if (!has_sample || size == 0) {
    system_call(SYS_munmap, scratch, page_size);
    return is_same;
  }
  is_same = is_same || (region.range.size() > page_size && joins(region, descriptor, start, 0));
  system_call(SYS_munmap, start, page_size);
  require_success(system_call(SYS_mremap, scratch, page_size, page_size, fixed_move, start),
                  "put a page of a mapped file back");
  return is_same;
}

// The kernel writes to this thread's storage, which an allocator may have put in a mapped file.
bool can_be_sampled(const Draft& draft, const Region& region) {
  return region.kind == Region::Kind::file && draft.mapped_files[region.file].code.size == 0 &&
         (region.protection & PROT_EXEC) == 0 && !region.range.contains(as_argument(&errno)) &&
         !region.range.contains(as_argument(&errno) + page_size) &&
         !region.range.contains(as_argument(__builtin_frame_address(0)));
}

// Closing the borrowed descriptor would release this process's locks of F_SETLK on that file.
void find_lender(const Draft& draft, Region& region) {
  constexpr long pidfd_open_number = 434;  // These two came with Linux 5.6.
  constexpr long pidfd_getfd_number = 438;
  const std::string_view path = draft.text(draft.mapped_files[region.file].path);
  const auto has_own_lock = [&](const OpenFile& file) {
    return file.locks.size > 0 && draft.text(file.path) == path;
  };
  for (const auto& [pid, number] : start.lock_holders) {
    std::array<char, PATH_MAX> buffer;
    if (pid == start.pid ||
        !read_link(ShortText("/proc/{}/fd/{}", pid, number).c_str(), buffer).starts_with(path) ||
        std::ranges::any_of(draft.open_files, has_own_lock))
      continue;
    const raw::File process(static_cast<int>(system_call(pidfd_open_number, pid, 0)));
    const raw::File lent(
        static_cast<int>(system_call(pidfd_getfd_number, process.get(), number, 0)));
    if (lent.get() < 0 || !is_made_through(region, lent.get())) continue;
    region.lender = pid;
    region.lent_descriptor = number;
    return;
  }
}

}  // namespace

void find_mapping_origins(Draft& draft) {
  if (draft.has_overflowed()) return;
  for (Region& region : draft.regions) {
    if (!can_be_sampled(draft, region)) continue;
    const MappedFile& mapped = draft.mapped_files[region.file];
    const auto found = std::ranges::find_if(draft.open_files, [&](const OpenFile& file) {
      const bool is_of_file = mapped.is_nameless()
                                  ? file.kind == OpenFile::Kind::unlinked &&
                                        file.unlinked.number == mapped.nameless.number
                                  : file.kind == OpenFile::Kind::named &&
                                        draft.text(file.path) == draft.text(mapped.path);
      return is_of_file && is_made_through(region, file.number);
    });
    if (found != draft.open_files.end()) region.descriptor = found->number;
    if (region.descriptor < 0) find_lender(draft, region);
  }
}

}  // namespace tocsin::image
