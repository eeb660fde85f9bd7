#include "snapshot/image/restore_memory.hpp"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "snapshot/image/diversion.hpp"
#include "snapshot/image/numa_homes.hpp"
#include "snapshot/image/page_reader.hpp"
#include "snapshot/image/shared_memory.hpp"

namespace tocsin::image {
namespace {

constexpr int map_droppable = 8;    // MAP_DROPPABLE, which Linux 6.11 added.
constexpr long mseal_number = 462;  // Linux 6.10 added it. An older one leaves the memory unsealed.
// So much of what has been unpacked into a file is in memory twice.
constexpr std::uint64_t read_size_max = 4 << 20;
// The kernel refuses one request for more than the host's memory, but merges many into one mapping.
constexpr std::uint64_t request_size_max = 256 << 20;

std::uint64_t request_size(const Region& region) {
  const bool is_charged =
      (region.flags & (Region::shared | Region::no_reserve | Region::hugetlb)) == 0 &&
      ((region.protection & PROT_WRITE) != 0 || region.run_count > 0);
  return is_charged ? request_size_max : region.range.size();
}

bool has_droppable_memory() {
  void* const page = ::mmap(nullptr, page_size, PROT_NONE, map_droppable | MAP_ANONYMOUS, -1, 0);
  return page != MAP_FAILED && ::munmap(page, page_size) == 0;
}

class MemorySteps {
 public:
  MemorySteps(Script& script, const Description& image, const MemorySources& sources)
      : script_(script), image_(image), sources_(sources) {}

  // The runs' bytes are at `offsets` in the image's file.
  void add_region(const Region& region, std::span<const Range> runs, const std::uint64_t* offsets) {
    const Range range = region.range;
    if (is_of_sealed_file(region)) runs = {};
    if ((region.flags & Region::guard) != 0) return add_guard(region, runs, offsets);
    if (needs_own_file(region)) make_own_file(region);
    if ((region.flags & Region::unwritten) != 0)
      fill_file(region, std::exchange(runs, {}), offsets);
    if (region.covered_size() > 0) fill_covered_pages(region);
    const std::optional<std::uint64_t> place = loaded_place_of(region);
    if (place && region.kind == Region::Kind::of_node) {
      map_for_reading(region, runs);
      move_to_node_memory(region, runs, *place);
    } else if (place) {
      script_.call(SYS_mremap,
                   {*place, range.size(), range.size(), MREMAP_MAYMOVE | MREMAP_FIXED, range.start},
                   range.start);
      set_policies(region);
    } else {
      map_for_reading(region, runs);
      read_runs(region, runs, offsets, (region.flags & Region::huge_pages) != 0);
    }
    if (needs_own_file(region)) script_.call(SYS_close, {as_argument(sources_.free_number)});
    if (!runs.empty() && region.protection != (PROT_READ | PROT_WRITE)) {
      script_.call(SYS_mprotect, {range.start, range.size(), region.protection});
    }
    // The kernel gives memory that can only be executed a key of its own.
    if ((image_.header.protection_keys >> (region.protection_key % 64) & 1) != 0) {
      script_.call(SYS_pkey_mprotect,
                   {range.start, range.size(), region.protection, region.protection_key});
    }
    if ((region.flags & Region::locked) != 0) {
      script_.call_and_ignore_result(SYS_mlock2, {range.start, range.size(), region.mlock_flags()});
    }
  }

  // A pool has mapped its files through descriptors of its own, which have no locks. A descriptor
  // that the image lacks has been given for its locks.
  [[nodiscard]] std::optional<std::uint64_t> loaded_place_of(const Region& region) const {
    const OpenFile* origin = image_.find_open_file(region.descriptor);
    const bool holds_locks = origin != nullptr ? origin->locks.size > 0 : region.descriptor >= 0;
    if (sources_.staged == nullptr || holds_locks) return std::nullopt;
    return sources_.staged->place_of(region);
  }

  void map_for_reading(const Region& region, std::span<const Range> runs) {
    map(region, runs.empty() ? region.protection : PROT_READ | PROT_WRITE);
    set_policies(region);
    if (region.kind == Region::Kind::anonymous && region.range.size() >= huge_page_size)
      keep_holes(runs, 0, std::bind_front(&Script::call_and_ignore_result, &script_));
  }

 private:
  // Each piece is freed as soon as it is in the file, so the region is never in memory twice.
  void move_to_node_memory(const Region& region, std::span<const Range> runs, std::uint64_t place) {
    const std::uint64_t file = sources_.node_memory;
    for (const Range& run : runs) {
      for (std::uint64_t start = run.start; start < run.end; start += read_size_max) {
        const std::uint64_t size = std::min(read_size_max, run.end - start);
        const std::uint64_t done = start - region.range.start;
        script_.call(SYS_pwrite64,
                     {file, place + done, size, region.file_offset + done, file, unwatched_mark},
                     size);
        advise({place + done, place + done + size}, MADV_DONTNEED);
      }
    }
  }

  // Such a file is open only while its region is being mapped.
  [[nodiscard]] bool needs_own_file(const Region& region) const {
    return (region.flags & (Region::unwritten | Region::covers_file)) != 0 &&
           sources_.mapped_files[region.file] < 0;
  }

  void make_own_file(const Region& region) {
    const std::uint64_t file = sources_.free_number;
    script_.call(SYS_memfd_create, {script_.keep(std::as_bytes(std::span("unlinked")))}, file);
    script_.call(SYS_ftruncate, {file, region.file_offset + region.range.size()});
  }

  // Through a shared mapping, which the region's own then replaces.
  void fill_file(Region region, std::span<const Range> runs, const std::uint64_t* offsets) {
    if (runs.empty()) return;
    region.flags |= Region::shared;
    region.descriptor = -1;
    map(region, PROT_READ | PROT_WRITE);
    read_runs(region, runs, offsets, /*has_huge_pages=*/false);
  }

  // Call it in order of address.
  void fill_covered_pages(const Region& region) {
    const std::uint64_t offset = image_.covered_offset + covered_size_;
    covered_size_ += region.covered_size();
    if (!is_sealed_against_writes(sources_.mapped_files[region.file]))
      fill_file(region, {&region.range, 1}, &offset);
  }

  // A relative has that file open, so it has been filled already.
  [[nodiscard]] bool is_of_sealed_file(const Region& region) const {
    return region.kind == Region::Kind::file &&
           (region.flags & (Region::shared | Region::unwritten)) != 0 && region.run_count > 0 &&
           is_sealed_against_writes(sources_.mapped_files[region.file]);
  }

  void set_policies(const Region& region) {
    advise_as_saved(region);
    if (region.memory_policy != 0) bind_as_saved(region);
  }

  // This host may lack those nodes, as it may have a lower limit on locked memory. Either costs
  // only speed.
  void bind_as_saved(const Region& region) {
    const std::uint64_t nodes = script_.keep(std::as_bytes(std::span(&region.memory_nodes, 1)));
    script_.call_and_ignore_result(
        SYS_mbind, {region.range.start, region.range.size(),
                    static_cast<std::uint64_t>(region.memory_policy), nodes, numa_mask_bits});
  }

  // Under an older kernel, pages with no access do the same.
  void add_guard(const Region& region, std::span<const Range> runs, const std::uint64_t* offsets) {
    fill_file(region, runs, offsets);
    const bool has_guards = ::madvise(nullptr, 0, guard_install) == 0;
    map(region, has_guards ? region.protection : PROT_NONE);
    advise_as_saved(region);
    if (has_guards) advise(region.range, guard_install);
  }

  void map(const Region& region, std::uint64_t protection) {
    std::uint64_t flags = MAP_FIXED;
    flags |= (region.flags & Region::shared) != 0                                ? MAP_SHARED
             : (region.flags & Region::droppable) != 0 && has_droppable_memory() ? map_droppable
                                                                                 : MAP_PRIVATE;
    if (region.kind == Region::Kind::of_node) {
      return script_.call(
          SYS_mmap,
          {region.range.start, region.range.size(), protection, flags | unwatched_mapping_flags,
           as_argument(sources_.node_memory), region.file_offset},
          region.range.start);
    }
    if ((region.flags & Region::grows_down) != 0) flags |= MAP_GROWSDOWN;
    if ((region.flags & Region::no_reserve) != 0) flags |= MAP_NORESERVE;
    const bool is_of_file = region.kind == Region::Kind::file &&
                            (sources_.mapped_files[region.file] >= 0 || needs_own_file(region) ||
                             !image_.mapped_files[region.file].is_nameless());
    if (!is_of_file) flags |= MAP_ANONYMOUS;
    const bool opens = is_of_file && sources_.mapped_files[region.file] < 0 &&
                       !needs_own_file(region) && region.descriptor < 0;
    std::uint64_t file = is_of_file ? sources_.mapped_files[region.file] : -1;
    if (opens) file = open(region);
    if (is_of_file && region.descriptor >= 0) file = region.descriptor;
    if (needs_own_file(region)) file = sources_.free_number;
    for (std::uint64_t done = 0; done < region.range.size(); done += request_size(region)) {
      const std::uint64_t start = region.range.start + done;
      script_.call(SYS_mmap,
                   {start, std::min(request_size(region), region.range.end - start), protection,
                    flags, file, is_of_file ? region.file_offset + done : 0},
                   start);
    }
    if (opens) script_.call(SYS_close, {file});
  }

  std::uint64_t open(const Region& region) {
    const std::string path = image_.text(image_.mapped_files[region.file].path);
    const std::uint64_t text =
        script_.keep(std::as_bytes(std::span(path.c_str(), path.size() + 1)));
    const std::uint64_t access = region.writes_to_file() ? O_RDWR : O_RDONLY;
    script_.call(SYS_open, {text, access}, sources_.free_number);
    return sources_.free_number;
  }

  void advise(Range range, std::uint64_t advice) {
    script_.call_and_ignore_result(SYS_madvise, {range.start, range.size(), advice});
  }

  void advise_as_saved(const Region& region) {
    for (const auto& [flag, advice] : Region::advice_by_flag) {
      if ((region.flags & flag) != 0) advise(region.range, advice);
    }
  }

  void read_runs(const Region& region, std::span<const Range> runs, const std::uint64_t* offsets,
                 bool has_huge_pages) {
    if (!homes_) homes_.emplace(image_);
    for (const Range& run : runs) {
      for (const auto& [piece, nodes] : homes_->split(run)) {
        if (nodes != 0) {
          const std::uint64_t mask = script_.keep(std::as_bytes(std::span(&nodes, 1)));
          script_.call_and_ignore_result(SYS_set_mempolicy, {MPOL_PREFERRED, mask, numa_mask_bits});
        }
        read_pages(region, piece, *offsets + (piece.start - run.start), has_huge_pages);
        if (nodes != 0) script_.call_and_ignore_result(SYS_set_mempolicy, {MPOL_DEFAULT});
      }
      ++offsets;
    }
  }

  // Small pages are best faulted in by one call. A huge one is best filled as soon as the kernel
  // has cleared it, while it is in the cache.
  void read_pages(const Region& region, Range pages, std::uint64_t offset, bool has_huge_pages) {
    for (std::uint64_t start = pages.start; start < pages.end; start += read_size_max) {
      const std::uint64_t size = std::min(read_size_max, pages.end - start);
      if (size > page_size && !has_huge_pages) advise({start, start + size}, populate_write);
      const std::uint64_t file = region.is_packed() ? sources_.unpacked_file : sources_.image_file;
      script_.call(SYS_pread64, {file, start, size, offset}, size);
      if (region.is_packed()) {
        script_.call_and_ignore_result(
            SYS_fallocate, {file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size});
      }
      offset += size;
    }
  }

  Script& script_;
  const Description& image_;
  const MemorySources& sources_;
  std::optional<NumaHomes> homes_;
  std::uint64_t covered_size_ = 0;  // Of the regions so far.
};

}  // namespace

// The first fault in an aligned 2 MiB may bring a huge page. So where there are holes, that fault
// is a read, made while huge pages are turned off. It leaves a table of small pages.
void keep_holes(std::span<const Range> runs, std::uint64_t distance,
                const std::function<void(long, const Script::Arguments&)>& call) {
  if (runs.empty() || ::prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 1) return;
  call(SYS_prctl, {PR_SET_THP_DISABLE, 1});
  std::uint64_t last_frame = 0;
  const auto read = [&](std::uint64_t page) {  // As `can_read` does.
    if (std::exchange(last_frame, page / huge_page_size) != page / huge_page_size)
      call(SYS_rt_sigprocmask, {~0UL, page + distance, 0, sizeof(std::uint64_t)});
  };
  for (const Range& run : runs) {
    if (run.start % huge_page_size != 0) read(run.start);
    if (run.end % huge_page_size != 0) read(run.end - page_size);
  }
  call(SYS_prctl, {PR_SET_THP_DISABLE, 0});
}

Descriptor unpack_unstaged(const Description& image, Source source, const LoadedRegions& staged) {
  constexpr std::string_view action = "unpack the process image";
  Descriptor file(checked(::memfd_create("tocsin-unpacked", MFD_CLOEXEC), action));
  PageReader reader(image, source);
  for_each_region(
      image.regions, image.runs, [&](const Region& region, std::span<const Range> runs) {
        if (!region.is_packed() || staged.place_of(region)) return;
        for (const Range& run : runs) {
          const std::uint64_t offset = image.run_offsets[&run - image.runs.data()];
          for (std::uint64_t done = 0; done < run.size();) {
            const ByteView bytes = reader.read(run.start + done);
            done += checked(
                ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset + done)),
                action);
          }
        }
      });
  return file;
}

Range reserve_common_gap(std::span<const Description> images, std::uint64_t size) {
  constexpr std::uint64_t stride = std::uint64_t{1} << 36;
  for (std::uint64_t start = Mailbox::address + stride; start + size < address_space_end;
       start += stride) {
    const Range range{start, start + size};
    const auto overlaps = [&](const Region& region) { return region.range.overlaps(range); };
    const auto uses_range = [&](const Description& image) {
      return std::ranges::any_of(image.regions, overlaps);
    };
    if (std::ranges::any_of(images, uses_range)) continue;
    void* mapped = ::mmap(range.pointer(), size, PROT_NONE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapped == MAP_FAILED) throw_system_error("map memory for restoring a process");
    if (mapped == range.pointer()) return range;
    ::munmap(mapped, size);
  }
  throw Error("the saved process leaves no room for restoring it");
}

void add_mapping_steps(Script& script, const Description& image, Region region,
                       std::span<const Range> runs) {
  region.kind = Region::Kind::anonymous;
  region.flags &= ~Region::shared;
  script.begin("map its memory");
  MemorySteps(script, image, {}).map_for_reading(region, runs);
}

void add_memory_steps(Script& script, const Description& image, const MemorySources& sources) {
  script.begin("map and fill its memory");
  MemorySteps steps(script, image, sources);
  const auto add_regions = [&](bool loaded) {
    std::span<const Range> rest = image.runs;
    const std::uint64_t* offsets = image.run_offsets.data();
    for (const Region& region : image.regions) {
      const std::span<const Range> runs = rest.first(region.run_count);
      const bool is_of_vdso =
          region.kind == Region::Kind::vdso || region.kind == Region::Kind::vdso_data;
      const bool is_loaded = steps.loaded_place_of(region).has_value();
      if (is_loaded == loaded && (!is_of_vdso || !sources.keeps_vdso))
        steps.add_region(region, runs, offsets);
      rest = rest.subspan(runs.size());
      offsets += runs.size();
    }
  };
  // The area may hold regions of relatives too, which would count against `ulimit -v`.
  add_regions(/*loaded=*/true);
  if (const Range area = sources.staged != nullptr ? sources.staged->area() : Range{};
      area.size() > 0)
    script.call(SYS_munmap, {area.start, area.size()});
  add_regions(/*loaded=*/false);
  for (const Region& region : image.regions) {
    if ((region.flags & Region::sealed) != 0)
      script.call_and_ignore_result(mseal_number, {region.range.start, region.range.size()});
  }
}

std::uint64_t size_of_memory_steps(const Description& image) {
  const std::uint64_t read_count = image.runs.size() + total_size(image.runs) / read_size_max +
                                   4 * (image.header.numa_homes.size / sizeof(NumaHome));
  const std::uint64_t steps_per_read = image.header.numa_homes.size > 0 ? 8 : 5;
  std::uint64_t size = page_size + steps_per_read * read_count * sizeof(Script::Step);
  for (const Region& region : image.regions) {
    size += (24 + region.range.size() / request_size(region)) * sizeof(Script::Step);
    if (region.covered_size() > 0)
      size += (1 + region.range.size() / read_size_max) * 8 * sizeof(Script::Step);
    if (region.kind == Region::Kind::file) size += image.mapped_files[region.file].path.size + 16;
  }
  return size;
}

}  // namespace tocsin::image
