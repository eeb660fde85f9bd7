#include "snapshot/image/pool_memory.hpp"

#include <linux/mempolicy.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "snapshot/image/mapped_files.hpp"
#include "snapshot/image/numa_homes.hpp"
#include "snapshot/image/page_reader.hpp"
#include "snapshot/image/restore_memory.hpp"

namespace tocsin::image {
namespace {

constexpr std::uint64_t process_size_min = 1 << 20;
constexpr std::uint64_t region_size_min = 64 << 10;
// Under `ulimit -v`, the restorer itself needs some of the address space.
constexpr std::uint64_t headroom_size = 32 << 20;

using Origin = PoolMemory::Origin;
using Page = std::array<std::byte, page_size>;

// The union of regions of several images that overlap.
struct Span {
  Range range;
  Origin source;
  std::uint32_t flags = 0;  // Those that all of its regions have.
  FileEdition code;
};

bool can_be_kept(const Description& image, const Region& region) {
  const bool is_of_named_file =
      region.kind == Region::Kind::file && !image.mapped_files[region.file].is_nameless();
  return (region.kind == Region::Kind::anonymous || is_of_named_file) &&
         (region.flags & (Region::shared | Region::guard)) == 0;
}

Origin source_of(const Description& image, const Region& region) {
  if (region.kind != Region::Kind::file) return {(region.flags & Region::grows_down) != 0};
  return {false, image.text(image.mapped_files[region.file].path),
          region.file_offset - region.range.start};
}

// Calls `visit(region, runs)` for each that is worth sharing.
void for_each_large_region(const Description& image, const auto& visit) {
  for_each_region(image.regions, image.runs,
                  [&](const Region& region, std::span<const Range> runs) {
                    if (can_be_kept(image, region) && total_size(runs) >= region_size_min)
                      visit(region, runs);
                  });
}

std::vector<Span> find_spans(std::span<const Description> images) {
  std::vector<Span> regions;
  for (const Description& image : images) {
    for_each_large_region(image, [&](const Region& region, std::span<const Range>) {
      const bool is_of_file = region.kind == Region::Kind::file;
      regions.push_back({region.range, source_of(image, region), region.flags,
                         is_of_file ? image.mapped_files[region.file].code : FileEdition{}});
    });
  }
  std::ranges::sort(regions, {},
                    [](const Span& each) { return std::tie(each.source, each.range.start); });
  std::vector<Span> spans;
  for (const Span& region : regions) {
    if (spans.empty() || spans.back().source != region.source ||
        !spans.back().range.overlaps(region.range))
      spans.push_back(region);
    spans.back().range.end = std::max(spans.back().range.end, region.range.end);
    spans.back().flags &= region.flags;
  }
  return spans;
}

bool map_span(const Span& span, Range place) {
  const auto& [grows_down, path, offset_of_zero] = span.source;
  int flags = MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE | (grows_down ? MAP_GROWSDOWN : 0);
  Descriptor file;
  std::uint64_t offset = 0;
  if (path.empty()) {
    flags |= MAP_ANONYMOUS;
  } else {
    file = open_unchanged(path, span.code);
    offset = offset_of_zero + span.range.start;
    struct stat status {};
    if (::fstat(file.get(), &status) < 0 ||
        round_up_to_page(status.st_size) < offset + place.size())
      return false;
  }
  if (raw::mmap(place.pointer(), place.size(), PROT_READ | PROT_WRITE, flags, file.get(), offset) ==
      MAP_FAILED)
    return false;
  if ((span.flags & Region::huge_pages) != 0)
    ::madvise(place.pointer(), place.size(), MADV_HUGEPAGE);
  if ((span.flags & Region::no_huge_pages) != 0)
    ::madvise(place.pointer(), place.size(), MADV_NOHUGEPAGE);
  return true;
}

bool have_same_bytes(const void* page, const void* other) {
  return std::memcmp(page, other, page_size) == 0;
}

}  // namespace

// The kernel gives the stack another place at each execve.
bool may_share_pages(const Description& parent, const Description& child) {
  const auto top_of_stack = [](const Description& image) {
    std::uint64_t top = 0;
    for (const Region& region : image.regions) {
      if ((region.flags & Region::grows_down) != 0) top = region.range.end;
    }
    return top;
  };
  return top_of_stack(parent) == top_of_stack(child) && total_size(child.runs) >= process_size_min;
}

PoolMemory::PoolMemory(Source files, std::span<const Description> images) : files_(files) {
  const std::vector<Span> spans = find_spans(images);
  std::uint64_t size = page_size;
  for (const Span& span : spans) size += span.range.size() + huge_page_size;
  const Mapping headroom = Mapping::anonymous(headroom_size);
  if (!headroom) return;
  try {
    area_ = reserve_common_gap(images, size);
  } catch (const Error&) {
    return;
  }
  Range place{area_.start, area_.start};
  for (const Span& span : spans) {
    place = place_after(place.end, span.range);
    if (map_span(span, place)) spans_[span.source][span.range.start] = place;
  }
}

std::optional<std::uint64_t> PoolMemory::place_for(const Description& image,
                                                   const Region& region) const {
  const auto alike = spans_.find(source_of(image, region));
  if (alike == spans_.end()) return std::nullopt;
  auto span = alike->second.upper_bound(region.range.start);
  if (span == alike->second.begin()) return std::nullopt;
  const auto& [start, place] = *--span;
  if (region.range.end - start > place.size()) return std::nullopt;
  return place.start + (region.range.start - start);
}

void PoolMemory::for_each_kept(const Description& image, const auto& visit) const {
  for_each_large_region(image, [&](const Region& region, std::span<const Range> runs) {
    if (const auto place = place_for(image, region))
      visit(region, runs, *place - region.range.start);
  });
}

void PoolMemory::take_differences(const Description& image, const auto& is_wanted) const {
  PageReader reader(image, files_);
  for_each_kept(image, [&](const Region&, std::span<const Range> runs, std::uint64_t distance) {
    for (const Range& run : runs) {
      for (std::uint64_t address = run.start; address < run.end; address += page_size) {
        const Page& saved = *reinterpret_cast<const Page*>(reader.read(address).data());
        Page& kept = *reinterpret_cast<Page*>(address + distance);
        if (!have_same_bytes(&saved, &kept) && is_wanted(address, saved, kept)) kept = saved;
      }
    }
  });
}

// There is nothing to compare with yet, and the pages can go to their NUMA nodes.
void PoolMemory::load_first(const Description& image) const {
  const NumaHomes homes(image);
  PageReader reader(image, files_);
  for_each_kept(image, [&](const Region&, std::span<const Range> runs, std::uint64_t distance) {
    for (const Range& run : runs) {
      for (const auto& [pages, nodes] : homes.split(run)) {
        if (nodes != 0) system_call(SYS_set_mempolicy, MPOL_PREFERRED, &nodes, numa_mask_bits);
        for (std::uint64_t address = pages.start; address < pages.end; address += page_size)
          std::memcpy(reinterpret_cast<void*>(address + distance), reader.read(address).data(),
                      page_size);
        if (nodes != 0) system_call(SYS_set_mempolicy, MPOL_DEFAULT, 0, 0);
      }
    }
  });
}

void PoolMemory::keep_holes_of(const Description& image) const {
  for_each_kept(image, [](const Region&, std::span<const Range> runs, std::uint64_t distance) {
    keep_holes(runs, distance, [](long number, const Script::Arguments& arguments) {
      system_call(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4]);
    });
  });
}

void PoolMemory::load(const Description& image) {
  keep_holes_of(image);
  if (std::exchange(is_empty_, false)) {
    load_first(image);
  } else {
    take_differences(image, [](std::uint64_t, const Page&, const Page&) { return true; });
  }
  places_.clear();
  for_each_kept(
      image, [&](const Region& region, std::span<const Range> runs, std::uint64_t distance) {
        places_[region.range.start] = region.range.start + distance;
        // The pages between the runs are zero, or as their file has them.
        std::uint64_t gap = region.range.start;
        const auto discard_until = [&](std::uint64_t end) {
          checked(raw::madvise(gap + distance, end - gap, MADV_DONTNEED), "clear its memory");
        };
        for (const Range& run : runs) {
          discard_until(run.start);
          gap = run.end;
        }
        discard_until(region.range.end);
      });
}

void PoolMemory::prepare_fork(const Description& child, const Description& next) const {
  static constexpr Page zeros{};
  keep_holes_of(child);
  PageReader reader(next, files_);
  take_differences(child, [&](std::uint64_t address, const Page& saved, const Page& kept) {
    if (have_same_bytes(&kept, &zeros)) return true;
    const ByteView other = reader.read(address);
    return !other.empty() && have_same_bytes(&saved, other.data());
  });
}

}  // namespace tocsin::image
