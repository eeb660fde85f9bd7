#include "snapshot/image/save_memory.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "snapshot/image/block_history.hpp"
#include "snapshot/image/covered_pages.hpp"
#include "snapshot/image/devices.hpp"
#include "snapshot/image/host_services.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/other_holders.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/shared_memory.hpp"
#include "snapshot/image/system_call.hpp"
#include "snapshot/image/true_name.hpp"
#include "snapshot/image/unused_pages.hpp"

namespace tocsin::image {
namespace {

// Bits of an entry in /proc/self/pagemap.
constexpr std::uint64_t page_present = 1ULL << 63;
constexpr std::uint64_t page_swapped = 1ULL << 62;
constexpr std::uint64_t page_of_file = 1ULL << 61;
constexpr std::uint64_t page_of_guard = 1ULL << 58;
constexpr std::uint64_t page_exclusive = 1ULL << 56;

constexpr int populate_read = 22;  // MADV_POPULATE_READ.

enum class Pages : std::uint8_t { none, written, all };

// Whether one of `ranges` holds the start of `piece`. Shortens `piece` so that the answer is true
// of all of it.
bool starts_in(std::span<const Range> ranges, Range& piece) {
  bool is_inside = false;
  for (const Range& range : ranges) {
    if (!range.overlaps(piece)) continue;
    is_inside |= range.contains(piece.start);
    piece.end = std::min(piece.end, range.contains(piece.start) ? range.end : range.start);
  }
  return is_inside;
}

// Pagemap shows a guard page as swapped, and Linux 6.13 shows no more. Reading it tells.
bool is_guard(std::uint64_t page, std::uint64_t entry) {
  if ((entry & page_swapped) == 0) return false;
  return (entry & page_of_guard) != 0 ||
         system_call(SYS_madvise, page, page_size, populate_read) == -EFAULT;
}

// Only the first 64 NUMA nodes are kept, but the kernel may want room for more.
void note_memory_policy(Region& region) {
  constexpr int of_address = 2;  // MPOL_F_ADDR.
  int policy = 0;
  std::array<std::uint64_t, 16> nodes{};
  system_call(SYS_get_mempolicy, &policy, nodes.data(), 8 * sizeof nodes, region.range.start,
              of_address);
  region.memory_policy = policy;
  region.memory_nodes = nodes[0];
}

class MemoryLister {
 public:
  MemoryLister(Draft& draft, const Exclusions& exclusions)
      : draft_(draft), exclusions_(exclusions) {}

  MaybeObstacle list() {
    LineReader lines("/proc/self/smaps");
    while (const auto line = lines.next()) {
      std::string_view rest = *line;
      const std::string_view key = take_word(rest);
      if (!key.ends_with(':')) {
        begin_mapping(*line);
      } else if (key == "Anonymous:" || key == "Swap:" || key.ends_with("_Hugetlb:")) {
        has_written_pages_ |= take_number(rest) > 0;
      } else if (key == "LazyFree:") {
        if (take_number(rest) > 0) mapping_.region.flags |= Region::lazily_freed;
      } else if (key == "AnonHugePages:") {
        has_huge_pages_ = take_number(rest) > 0;
      } else if (key == "ProtectionKey:") {
        mapping_.region.protection_key = take_number(rest);
      } else if (key == "VmFlags:") {  // The last line about a mapping.
        mapping_.region.flags |= parse_flags(rest);
        note_memory_policy(mapping_.region);
        is_marked_guarded_ = rest.find(" gu") != std::string_view::npos;
        if (auto obstacle = add_mapping()) return obstacle;
      }
    }
    if (lines.failed()) return cannot("read /proc/self/smaps");
    for (const SharedRange& shared : exclusions_.of_node) listed_share_size_ -= shared.share.size();
    if (listed_share_size_ == 0) return std::nullopt;
    return passing("has unmapped or replaced a part of an MPI window; have the program keep it");
  }

 private:
  void begin_mapping(std::string_view line) {
    mapping_ = parse_maps_line(line);
    const std::size_t size = mapping_.name.copy(name_.data(), name_.size() - 1);
    name_[size] = '\0';
    mapping_.name = {name_.data(), size};
    has_written_pages_ = false;
    covers_bytes_ = false;
  }

  // The kernel merges neighbours, so a mapping may be excluded only in part.
  MaybeObstacle add_mapping() {
    const Range whole = mapping_.region.range;
    if (mapping_.name == "[vsyscall]" || mapping_.name == "[uprobes]") return std::nullopt;
    if (whole.end > address_space_end) {
      return lasting("has memory above 128 TiB, which cannot be saved; let the kernel place it");
    }
    const Region& region = mapping_.region;
    if ((region.flags & Region::sealed) != 0 && (region.protection & PROT_READ) == 0 &&
        has_written_pages_) {
      return lasting(
          "has sealed memory that it may not read, which cannot be saved; have the program leave "
          "it readable");
    }
    if ((region.flags & Region::lazily_freed) != 0) drop_freed_pages(region, has_huge_pages_);
    for (Range piece = whole; piece.start < whole.end; piece = {piece.end, whole.end}) {
      if (starts_in(std::array{draft_.area, block_history().area()}, piece)) continue;
      MaybeObstacle obstacle;
      if (starts_in(exclusions_.omitted, piece)) {
        obstacle = add_region({.range = piece, .flags = Region::no_reserve}, Pages::none);
      } else if (const SharedRange* shared = find_shared_range(piece)) {
        obstacle = add_of_node(piece, *shared);
      } else {
        obstacle = add_piece(piece);
      }
      if (obstacle) return obstacle;
    }
    return std::nullopt;
  }

  // Shortens `piece` to what lies in the range that it returns.
  const SharedRange* find_shared_range(Range& piece) const {
    if (!is_library_memory(mapping_.name)) return nullptr;
    const auto found = std::ranges::find_if(exclusions_.of_node, [&](const SharedRange& shared) {
      return starts_in({&shared.range, 1}, piece);
    });
    return found != exclusions_.of_node.end() ? &*found : nullptr;
  }

  // Shortens `piece` to what lies either in the share or outside it.
  MaybeObstacle add_of_node(Range& piece, const SharedRange& shared) {
    const bool is_in_share = shared.share.size() > 0 && starts_in({&shared.share, 1}, piece);
    if (is_in_share) listed_share_size_ += piece.size();
    Region region = mapping_.region;
    region.kind = Region::Kind::of_node;
    region.range = piece;
    region.file_offset = shared.restored_offset + (piece.start - shared.range.start);
    return add_region(region, is_in_share ? Pages::all : Pages::none);
  }

  MaybeObstacle add_piece(Range piece) {
    Region region = mapping_.region;
    region.file_offset += piece.start - region.range.start;
    region.range = piece;
    if (region.kind == Region::Kind::vdso) return add_region(region, Pages::all);
    if (region.kind == Region::Kind::vdso_data) return add_region(region, Pages::none);
    if (region.kind == Region::Kind::file) return add_file_piece(region);
    return add_region(region,
                      (region.flags & Region::droppable) != 0 ? Pages::none : Pages::written);
  }

  MaybeObstacle add_file_piece(Region region) {
    std::string_view name = mapping_.name;
    const bool is_shared = (region.flags & Region::shared) != 0;
    if (is_anonymous_shared(name) || name == "/dev/zero") {
      if (is_shared && name != "/dev/zero") return add_nameless(region);
      region.kind = Region::Kind::anonymous;
      return add_region(region, Pages::written);
    }
    if (!name.starts_with('/') || name.starts_with("/[aio]")) return device_obstacle(name);

    if (is_cache_of_host_service(name) && (region.flags & Region::may_write) == 0) {
      return add_copy(region.range);
    }

    const ino_t inode = mapping_.inode.number;
    const bool is_known = inode != 0 && inode == last_inode_ && name == last_path();
    struct stat status {};
    if (!is_known && raw::stat(name_.data(), &status) == 0 && !S_ISREG(status.st_mode)) {
      return device_obstacle(name);
    }
    if (!is_known) {
      if (status.st_ino != inode && is_shared && !name.starts_with("/memfd:") &&
          !name.starts_with("/SYSV") && !is_open() && find_name_of_mapped(inode, name, query_)) {
        raw::stat(name.data(), &status);
      }
      // A file that has been unlinked or replaced cannot be found by its name.
      if (status.st_ino != inode || inode == 0) {
        if (is_shared) return add_unlinked_file(region);
        return is_open() || !is_of_code() ? add_nameless(region) : add_copy_of_file(region.range);
      }
      draft_.mapped_files.add({draft_.add_text(name), identify_code(status), status.st_uid});
      last_inode_ = inode;
    }
    region.file = draft_.mapped_files.size() - 1;
    return add_region(region, is_shared ? Pages::none : Pages::written);
  }

  // For a shared mapping of a file that has lost the name by which it was opened.
  MaybeObstacle add_unlinked_file(const Region& region) {
    const std::string_view name = mapping_.name;
    if (!region.writes_to_file()) {
      return name.starts_with("/SYSV") ? add_copy_of_file(region.range) : add_nameless(region);
    }
    // Only a descriptor shows that a file on a disk has no other link, by which it is an output.
    if (!name.starts_with("/memfd:") && !name.starts_with("/dev/shm/") && !is_open()) {
      return lasting(
          "has a writable shared mapping of {}, which other processes may have too; have the "
          "program keep the file open, or use MPI_Win_allocate_shared",
          name);
    }
    if (const OpenFile* file = find_descriptor();
        file != nullptr && is_sealed_against_writes(file->number)) {
      return passing(
          "has a writable mapping of {}, whose seal forbids making that again; have the program "
          "unmap it before it seals the file",
          name);
    }
    if (auto obstacle = check_for_strangers_sharing(mapping_.inode, name)) return obstacle;
    return add_nameless(region);
  }

  // See shared_memory.hpp.
  MaybeObstacle add_nameless(Region region) {
    auto& files = draft_.mapped_files;
    region.file = std::ranges::find(files, mapping_.inode, &MappedFile::nameless) - files.begin();
    if (region.file == files.size())
      files.add({.path = draft_.add_text(mapping_.name), .nameless = mapping_.inode});
    if (draft_.has_overflowed()) return std::nullopt;
    last_inode_ = 0;
    if ((region.flags & Region::shared) != 0 || is_open()) files[region.file].needs_descriptor = 1;

    const Range readable = readable_part(region.range);
    std::uint64_t& size = files[region.file].nameless_size;
    if (readable.size() > 0) size = std::max(size, region.file_offset + readable.size());
    if (!is_open()) return add_with_pages_until(region, readable.end);
    // The image has the contents of an open file already.
    return add_region(region, (region.flags & Region::shared) != 0 ? Pages::none : Pages::written);
  }

  std::string_view last_path() { return draft_.text(draft_.mapped_files.back().path); }

  FileEdition identify_code(const struct stat& status) {
    if (mapping_.region.writes_to_file()) return {};
    // Closing any descriptor of a file would release the program's locks on it.
    const auto open = std::ranges::find(draft_.open_inodes, Inode{status.st_dev, status.st_ino});
    const bool is_open = open != draft_.open_inodes.end();
    constexpr int flags = O_RDONLY | O_CLOEXEC | unwatched_open_flags;
    const raw::File opened(is_open ? -1 : raw::open(name_.data(), flags));
    const int file =
        is_open ? draft_.open_files[open - draft_.open_inodes.begin()].number : opened.get();
    const bool may_be_data = is_table_of_c_library(mapping_.name, status.st_size);
    return FileEdition::of_code(file, may_be_data).value_or(FileEdition{});
  }

  // For a mapping of a removed file. This very code may run from such a library, and write to its
  // pages after they have been listed. The first segment of a library shows what it is.
  bool is_of_code() {
    const Region& region = mapping_.region;
    const bool has_header = region.file_offset == 0 && can_read(region.range.start) &&
                            std::memcmp(region.range.pointer(), ELFMAG, SELFMAG) == 0;
    if (has_header || (region.protection & PROT_EXEC) != 0) last_removed_code_ = mapping_.inode;
    return mapping_.inode == last_removed_code_;
  }

  // Whether the mapping is of an unlinked file of which this process has a descriptor.
  bool is_open() { return find_descriptor() != nullptr; }

  const OpenFile* find_descriptor() {
    const auto found = std::ranges::find_if(draft_.open_files, [&](const OpenFile& file) {
      return is_mapped_as(file, draft_.text(file.path), mapping_.inode, mapping_.name);
    });
    return found != draft_.open_files.end() ? &*found : nullptr;
  }

  // Pages with no access hold the file's bytes too. Those beyond its end cannot be read.
  [[nodiscard]] Range readable_part(Range piece) const {
    if (is_anonymous_shared(mapping_.name)) return piece;
    const auto protection = static_cast<int>(mapping_.region.protection);
    raw::mprotect(piece.pointer(), piece.size(), protection | PROT_READ);
    Range unknown = piece;
    while (unknown.size() > 0) {
      const std::uint64_t middle = unknown.start + unknown.size() / page_size / 2 * page_size;
      std::uint64_t entry = 0;
      raw::pread(pagemap_.get(), &entry, sizeof entry, middle / page_size * sizeof entry);
      unknown = can_read(middle) || is_guard(middle, entry) ? Range{middle + page_size, unknown.end}
                                                            : Range{unknown.start, middle};
    }
    raw::mprotect(piece.pointer(), piece.size(), protection);
    return {piece.start, unknown.start};
  }

  MaybeObstacle add_copy_of_file(Range piece) {
    return add_with_pages_until({.range = piece, .protection = mapping_.region.protection},
                                readable_part(piece).end);
  }

  MaybeObstacle add_with_pages_until(Region region, std::uint64_t end) {
    const Range whole = std::exchange(region.range, {region.range.start, end});
    if (end > whole.start) {
      if (auto obstacle = add_region(region, Pages::all)) return obstacle;
    }
    if (end == whole.end) return std::nullopt;
    region.file_offset += region.range.size();
    region.range = {end, whole.end};
    return add_region(region, Pages::none);
  }

  MaybeObstacle add_copy(Range piece) {
    const std::uint32_t protection = mapping_.region.protection;
    return add_region({.range = piece, .protection = protection},
                      protection != PROT_NONE ? Pages::all : Pages::written);
  }

  // Guard pages split it, and are regions of their own.
  MaybeObstacle add_region(Region region, Pages pages) {
    const bool needs_pagemap = is_marked_guarded_ || pages == Pages::all ||
                               (pages == Pages::written && has_written_pages_);
    if (!needs_pagemap) {
      draft_.regions.add(region);
      return std::nullopt;
    }
    const Range whole = region.range;
    region.range.end = whole.start;
    const bool is_private_view = pages == Pages::all && region.kind == Region::Kind::file &&
                                 (region.flags & Region::shared) == 0;
    const bool skips_holes = pages == Pages::all && can_find_holes(region);
    for (std::uint64_t page = whole.start; page < whole.end;) {
      const std::size_t count = std::min(entries_.size(), (whole.end - page) / page_size);
      const ssize_t size =
          raw::pread(pagemap_.get(), entries_.data(), count * 8, page / page_size * 8);
      if (size <= 0) return cannot("read /proc/self/pagemap");
      const bool knows_holes =
          skips_holes && system_call(SYS_mincore, page, count * page_size, residency_.data()) == 0;
      for (std::size_t index = 0; const std::uint64_t entry : std::span(entries_).first(size / 8)) {
        const bool is_hole = knows_holes && (residency_[index++] & 1) == 0;
        const bool is_written =
            (entry & (page_present | page_swapped)) != 0 && (entry & page_of_file) == 0;
        const std::uint32_t nature = is_guard(page, entry) ? Region::guard
                                     : is_private_view     ? nature_in_view(page, is_written)
                                                           : 0U;
        // In shared memory, the bytes beneath a guard page are still there.
        const bool is_saved =
            (nature != Region::guard || (region.flags & Region::shared) != 0) &&
            ((pages == Pages::all && !is_hole) ||
             (pages == Pages::written && is_written && !was_only_read(region, page, entry)));
        add_pages(region, page_size, nature, is_saved);
        if (is_saved && (entry & page_exclusive) != 0) draft_.unshared_size += page_size;
        page += page_size;
      }
      if (pages == Pages::all || (entries_[size / 8 - 1] & page_present) != 0) continue;
      const std::uint64_t skipped = untouched_size(pagemap_.get(), {page, whole.end});
      if (skipped > 0) add_pages(region, skipped, 0, /*is_saved=*/false);
      page += skipped;
    }
    draft_.regions.add(region);
    return std::nullopt;
  }

  // Of a page in a private mapping of a nameless file. A scratch file that has only zeros beneath
  // its written pages, as an allocator's has, adds nothing to the image.
  std::uint32_t nature_in_view(std::uint64_t page, bool is_written) {
    if (!is_written) return Region::unwritten;
    const Region& whole = mapping_.region;
    const bool is_in_use =
        whole.range.contains(as_argument(this)) || whole.range.contains(as_argument(&errno));
    if (is_in_use || (whole.flags & Region::hugetlb) != 0) return 0;
    covers_bytes_ = covers_bytes_ || read_covered_page(whole, page) != PageBytes{};
    return covers_bytes_ ? Region::covers_file : 0U;
  }

  // Reading a hole of shared memory would allocate it. mincore(2) takes for a hole also a page that
  // is in swap or on a disk, and a huge page that only a relative has touched.
  [[nodiscard]] bool can_find_holes(const Region& region) const {
    return (region.flags & (Region::shared | Region::hugetlb)) == Region::shared &&
           (is_anonymous_shared(mapping_.name) || mapping_.name.starts_with("/memfd:")) &&
           !may_have_swap();
  }

  // The first read of anonymous memory maps the kernel's one page of zeros, which pagemap shows
  // only as a page that others have too.
  [[nodiscard]] bool was_only_read(const Region& region, std::uint64_t page,
                                   std::uint64_t entry) const {
    if (region.kind != Region::Kind::anonymous || (region.protection & PROT_READ) == 0 ||
        (entry & (page_present | page_exclusive)) != page_present)
      return false;
    const std::span words(reinterpret_cast<const std::uint64_t*>(page),
                          page_size / sizeof(std::uint64_t));
    return std::ranges::all_of(words, [](std::uint64_t word) { return word == 0; });
  }

  // Extends `region` by `size`, or adds it to the draft and begins the next with those pages.
  // `nature` has those of the flags that may differ within a mapping.
  void add_pages(Region& region, std::uint64_t size, std::uint32_t nature, bool is_saved) {
    constexpr std::uint32_t natures = Region::guard | Region::unwritten;
    const Range pages{region.range.end, region.range.end + size};
    if (nature != (region.flags & natures)) {
      if (region.range.size() > 0) draft_.regions.add(region);
      region.flags = (region.flags & ~natures) | nature;
      region.file_offset += region.range.size();
      region.range.start = pages.start;
      region.run_count = 0;
    }
    region.range.end = pages.end;
    if (!is_saved) return;
    if (region.run_count > 0 && draft_.runs.back().end == pages.start) {
      draft_.runs.back().end = pages.end;
    } else {
      draft_.runs.add(pages);
      ++region.run_count;
    }
  }

  Draft& draft_;
  const Exclusions& exclusions_;
  raw::File pagemap_{raw::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC)};
  MapsLine mapping_;
  bool has_written_pages_ = false;
  bool has_huge_pages_ = false;
  bool covers_bytes_ = false;       // A written page so far lies over bytes that are not zero.
  bool is_marked_guarded_ = false;  // Only newer kernels say so of a mapping.
  std::uint64_t last_inode_ = 0;    // Of the newest mapped file in the draft.
  Inode last_removed_code_;
  std::uint64_t listed_share_size_ = 0;
  std::array<char, PATH_MAX> name_;
  NameQuery query_;
  std::array<std::uint64_t, 2048> entries_;
  std::array<unsigned char, 2048> residency_;
};

}  // namespace

MaybeObstacle list_memory(Draft& draft, const Exclusions& exclusions) {
  return MemoryLister(draft, exclusions).list();
}

}  // namespace tocsin::image
