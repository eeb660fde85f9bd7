#include "snapshot/image/restore_memory.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>

#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

constexpr std::uint64_t populate_write = 23;  // MADV_POPULATE_WRITE, which Linux 5.14 added.
constexpr int guard_install = 102;            // MADV_GUARD_INSTALL, which Linux 6.13 added.
constexpr std::uint64_t huge_page_size = 2 << 20;
constexpr std::uint64_t read_size_max = 1 << 30;  // A read returns less than 2 GiB.

bool are_huge_pages_on_request() {
  LineReader lines("/sys/kernel/mm/transparent_hugepage/enabled");
  return lines.next().value_or("").find("[madvise]") != std::string_view::npos;
}

std::uint64_t total_size(std::span<const Range> runs) {
  std::uint64_t size = 0;
  for (const Range& run : runs) size += run.size();
  return size;
}

class MemorySteps {
 public:
  MemorySteps(Script& script, const MemorySources& sources) : script_(script), sources_(sources) {}

  // The runs' bytes are at `offset` in the image's file.
  void add_region(const Region& region, std::span<const Range> runs, std::uint64_t offset) {
    const Range range = region.range;
    if ((region.flags & Region::guard) != 0) return add_guard(region);
    const std::uint64_t protection = runs.empty() ? region.protection : PROT_READ | PROT_WRITE;
    map(region, protection);
    // Most of a restore's time goes to faulting in fresh pages, and huge ones take far less.
    const bool borrows_huge_pages = may_borrow_huge_pages_ && range.size() >= 2 * huge_page_size &&
                                    total_size(runs) >= range.size() / 16 * 15 &&
                                    (region.flags & Region::huge_pages) == 0;
    advise_as_saved(region);
    if (borrows_huge_pages) advise(range, MADV_HUGEPAGE);
    read_runs(runs, offset);
    if (borrows_huge_pages) advise(range, MADV_NOHUGEPAGE);
    if (protection != region.protection) {
      script_.call(SYS_mprotect, {range.start, range.size(), region.protection});
    }
  }

 private:
  // Under an older kernel, pages with no access do the same.
  void add_guard(const Region& region) {
    const bool has_guards = ::madvise(nullptr, 0, guard_install) == 0;
    map(region, has_guards ? region.protection : PROT_NONE);
    advise_as_saved(region);
    if (has_guards) advise(region.range, guard_install);
  }

  void map(const Region& region, std::uint64_t protection) {
    std::uint64_t flags = MAP_FIXED;
    flags |= (region.flags & Region::shared) != 0 ? MAP_SHARED : MAP_PRIVATE;
    if ((region.flags & Region::grows_down) != 0) flags |= MAP_GROWSDOWN;
    if ((region.flags & Region::no_reserve) != 0) flags |= MAP_NORESERVE;
    Script::Arguments arguments{region.range.start, region.range.size(), protection,
                                flags | MAP_ANONYMOUS, UINT64_MAX};
    if (region.kind == Region::Kind::file) {
      arguments[3] = flags;
      arguments[4] = sources_.mapped_files[region.file];
      arguments[5] = region.file_offset;
    }
    script_.call(SYS_mmap, arguments, region.range.start);
  }

  void advise(Range range, std::uint64_t advice) {
    script_.call_and_ignore_result(SYS_madvise, {range.start, range.size(), advice});
  }

  void advise_as_saved(const Region& region) {
    constexpr std::pair<Region::Flag, int> advice_by_flag[] = {
        {Region::huge_pages, MADV_HUGEPAGE},
        {Region::no_huge_pages, MADV_NOHUGEPAGE},
        {Region::no_fork, MADV_DONTFORK},
        {Region::wipe_on_fork, 18 /* MADV_WIPEONFORK */},
        {Region::no_dump, MADV_DONTDUMP}};
    for (const auto& [flag, advice] : advice_by_flag) {
      if ((region.flags & flag) != 0) advise(region.range, advice);
    }
  }

  void read_runs(std::span<const Range> runs, std::uint64_t offset) {
    for (const Range& run : runs) {
      for (std::uint64_t start = run.start; start < run.end; start += read_size_max) {
        const std::uint64_t size = std::min(read_size_max, run.end - start);
        if (size > page_size) advise({start, start + size}, populate_write);
        script_.call(SYS_pread64,
                     {static_cast<std::uint64_t>(sources_.image_file), start, size, offset}, size);
        offset += size;
      }
    }
  }

  Script& script_;
  const MemorySources& sources_;
  bool may_borrow_huge_pages_ = are_huge_pages_on_request();
};

}  // namespace

void add_memory_steps(Script& script, const Description& image, const MemorySources& sources) {
  script.begin("map and fill its memory");
  MemorySteps steps(script, sources);
  std::span<const Range> rest = image.runs;
  std::uint64_t offset = image.pages_offset;
  for (const Region& region : image.regions) {
    const std::span<const Range> runs = rest.first(region.run_count);
    const bool is_of_vdso =
        region.kind == Region::Kind::vdso || region.kind == Region::Kind::vdso_data;
    if (!is_of_vdso || !sources.keeps_vdso) steps.add_region(region, runs, offset);
    rest = rest.subspan(runs.size());
    offset += total_size(runs);
  }
}

std::uint64_t size_of_memory_steps(const Description& image) {
  const std::uint64_t read_count = image.runs.size() + total_size(image.runs) / read_size_max;
  return page_size + (9 * image.regions.size() + 2 * read_count) * sizeof(Script::Step);
}

}  // namespace tocsin::image
