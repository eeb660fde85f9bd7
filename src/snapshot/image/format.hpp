// The layout of an image:
//
//   Header | regions | runs | mapped files | open files | blob | blocks |
//   the bytes of: unlinked files | covered pages | plain runs | blocks | UnitTable
//
// The runs of a large private region are cut into blocks, and each is packed by itself. Blocks that
// have long stayed the same are in a second file, the still segment, which later images share. It
// has only their bytes, and a UnitTable (base/shard_checksum.hpp) of its own.
//
// The image describes only what must be in place before the saved code can run: the address space,
// the descriptors and the working folder. The saved process keeps the rest of its state, such as
// its threads and timers, in its own memory, and puts that back itself.
//
// The records are plain structs, so that they can be written without allocating. A number or an
// enumeration in them may hold any value until description.hpp has checked it.
#pragma once

#include <sys/mman.h>
#include <sys/time.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "base/checksum.hpp"
#include "base/packing.hpp"
#include "snapshot/image/clocks.hpp"
#include "snapshot/image/file_edition.hpp"
#include "snapshot/image/host.hpp"
#include "snapshot/image/inode.hpp"
#include "snapshot/image/range.hpp"
#include "snapshot/image/socket_options.hpp"

namespace tocsin::image {

// The highest address that a process uses unless it asks for five-level page tables.
inline constexpr std::uint64_t address_space_end = 0x7fff'ffff'f000;

// MADV_GUARD_INSTALL and MADV_GUARD_REMOVE, which Linux 6.13 added.
inline constexpr int guard_install = 102;
inline constexpr int guard_remove = 103;

// Bytes of the blob, which holds all that varies in length, such as paths.
struct Slice {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

// Where some pages were. See numa_homes.hpp.
struct NumaHome {
  Range range;
  std::uint64_t nodes = 0;  // A mask with one bit, or with none if any node will do.
};

struct BlockKeys {
  std::uint64_t seed = 0;      // Of the hashes. Each process draws its own.
  std::uint64_t still_id = 0;  // Names the still segment. 0 if there is none.
};

// They are in order of address, both in the table and in each file.
struct Block {
  static constexpr std::uint64_t size_max = packed_block_size_max;

  Range range;
  WideHash hash{};
  std::uint64_t offset = 0;
  std::uint32_t packed_size = 0;
  std::uint16_t rests = 0;  // For how many saves in a row it has been the same.
  std::uint16_t is_still = 0;
};

// Runs are cut at fixed addresses, so that a run can grow and its other blocks stay the same.
[[nodiscard]] inline Range first_block_of(Range run) {
  return {run.start, std::min(run.end, (run.start / Block::size_max + 1) * Block::size_max)};
}

struct Header {
  static constexpr std::array<char, 8> current_magic = {'T', 'o', 'c', 's', 'I', 'm', 'g', 'M'};

  std::array<char, 8> magic = current_magic;
  Processor processor;
  ClockReadings clocks;
  std::uint64_t entry = 0;            // The address of arrive() in the saved process.
  std::uint64_t thread_pointer = 0;   // The main thread's.
  std::uint64_t protection_keys = 0;  // See allocated_keys().
  std::uint64_t cores = 0;  // A hash of those that it was started on, if it has NUMA homes.
  Slice numa_homes;         // An array, in order of address.
  Slice working_folder;
  std::uint32_t region_count = 0;
  std::uint32_t run_count = 0;
  std::uint32_t mapped_file_count = 0;
  std::uint32_t open_file_count = 0;
  std::uint64_t blob_size = 0;
  std::uint64_t block_count = 0;
  BlockKeys block_keys;
};

// One mapping. Regions are in order of address, and so are their runs: the ranges of pages whose
// bytes are in the image. Any other page is zero, or as it is in the mapped file.
struct Region {
  // `of_node` is memory that the library shares among a node's ranks (SharedRange, in image.hpp).
  enum class Kind : std::uint32_t { anonymous, file, of_node, vdso_data, vdso };
  enum Flag : std::uint32_t {
    shared = 1 << 0,
    grows_down = 1 << 1,
    no_reserve = 1 << 2,
    huge_pages = 1 << 3,
    no_huge_pages = 1 << 4,
    no_fork = 1 << 5,
    wipe_on_fork = 1 << 6,
    no_dump = 1 << 7,
    may_write = 1 << 8,  // For a shared mapping: its file was opened for writing.
    guard = 1 << 9,      // A part of a mapping, under MADV_GUARD_INSTALL.
    locked = 1 << 10,
    locked_on_fault = 1 << 11,
    // A part of a private mapping of a nameless file. Its runs are the file's own bytes.
    unwritten = 1 << 12,
    // Another part of such a mapping, which the process has written. The image also has the file's
    // bytes beneath it (covered_pages.hpp).
    covers_file = 1 << 13,
    sealed = 1 << 14,  // By mseal(2).
    packed = 1 << 15,  // Its runs are stored as blocks.
    // It has pages under MADV_FREE, which may turn into zeros even while the process is parked.
    lazily_freed = 1 << 16,
    droppable = 1 << 17,  // By MAP_DROPPABLE. The kernel may zero any page, so none is saved.
    hugetlb = 1 << 18,
  };
  static constexpr std::pair<Flag, int> advice_by_flag[] = {
      {huge_pages, MADV_HUGEPAGE},
      {no_huge_pages, MADV_NOHUGEPAGE},
      {no_fork, MADV_DONTFORK},
      {wipe_on_fork, 18 /* MADV_WIPEONFORK */},
      {no_dump, MADV_DONTDUMP}};

  Range range;
  Kind kind = Kind::anonymous;
  std::uint32_t protection = 0;
  std::uint32_t flags = 0;
  std::uint32_t run_count = 0;
  std::uint64_t file = 0;  // An index among the mapped files.
  std::uint64_t file_offset = 0;
  // As mbind(2) has set them.
  std::int64_t memory_policy = 0;
  std::uint64_t memory_nodes = 0;
  std::int32_t descriptor = -1;  // Through which it was mapped, if known (mapping_origins.hpp).
  std::uint32_t protection_key = 0;
  // If only a relative has that descriptor left: its pid, and its number for the descriptor.
  std::int32_t lender = 0;
  std::int32_t lent_descriptor = -1;

  [[nodiscard]] bool can_be_packed() const {
    return (flags & guard) == 0 &&
           (kind == Kind::of_node || (kind == Kind::anonymous && (flags & shared) == 0));
  }
  [[nodiscard]] bool is_packed() const { return (flags & packed) != 0; }
  // Where its mapping has, or would have, the file's first byte.
  [[nodiscard]] std::uint64_t file_address() const { return range.start - file_offset; }
  [[nodiscard]] bool writes_to_file() const {
    return kind == Kind::file && (flags & shared) != 0 && (flags & may_write) != 0;
  }
  [[nodiscard]] std::uint64_t covered_size() const {
    return (flags & covers_file) != 0 ? range.size() : 0;
  }
  [[nodiscard]] std::uint64_t mlock_flags() const {
    return (flags & locked_on_fault) != 0 ? MLOCK_ONFAULT : 0;
  }
};

// Calls `visit(region, runs)` for each of the regions.
void for_each_region(auto& regions, std::span<const Range> all_runs, const auto& visit) {
  for (auto& region : regions) {
    visit(region, all_runs.first(region.run_count));
    all_runs = all_runs.subspan(region.run_count);
  }
}

// Calls `visit(region, range)` for each block.
void for_each_block(std::span<const Region> regions, std::span<const Range> all_runs,
                    const auto& visit) {
  for_each_region(regions, all_runs, [&](const Region& region, std::span<const Range> runs) {
    if (!region.is_packed()) return;
    for (Range rest : runs) {
      for (; rest.size() > 0; rest.start = first_block_of(rest).end)
        visit(region, first_block_of(rest));
    }
  });
}

[[nodiscard]] inline std::uint64_t total_size(std::span<const Range> runs) {
  std::uint64_t size = 0;
  for (const Range& run : runs) size += run.size();
  return size;
}

struct MappedFile {
  Slice path;
  // Of a program or a library. Its size is zero for any other file, which the tracer compares
  // (files/recording/input_checks.hpp).
  FileEdition code;
  std::uint64_t owner = 0;
  // These are set only for a file that has no name (shared_memory.hpp): the inode that
  // /proc/self/maps shows, and the end of what the process can read of the file.
  Inode nameless;
  std::uint64_t nameless_size = 0;
  // It is open or has a shared mapping. Otherwise a restore can do without holding it open.
  std::uint64_t needs_descriptor = 0;

  [[nodiscard]] bool is_nameless() const { return nameless != Inode{}; }
};

// One descriptor. They are in order of number.
struct OpenFile {
  // The comment on each kind says what `other`, `position` and `details` hold.
  enum class Kind : std::uint32_t {
    placeholder,
    inherited,    // The number under which the process was started with it.
    duplicate,    // The lower number that shares its open file description.
    named,        // As `inherited`, or -1; the offset.
    unlinked,     // A lower number with the same file, or -1; the offset; an UnlinkedState.
    pipe,         // The other end, or -1 if the process lacks it; the capacity; the unread bytes.
                  // A named one has its `path`.
    socket_pair,  // As `pipe`; the socket's type; a SocketState, and then the unread bytes.
                  // One that was made through a listener has that one's `path`.
    event,        // 1 for a semaphore; the count.
    timer,        // The clock; the expirations not yet read; a struct itimerspec.
    signals,      // Nothing; the mask.
    epoll,        // Nothing; nothing; an array of Interest.
    watches,      // Of inotify. Nothing; nothing; an array of Watch.
    process,      // A pidfd. The relative's pid.
    listener,     // A Unix socket at its `path`. Nothing; the socket's type; a SocketState.
  };
  // On the file that the image has open under `number`, or on that file's folder.
  struct Watch {
    std::int32_t id = 0;
    std::uint32_t mask = 0;
    std::int32_t number = 0;
    std::uint32_t is_of_folder = 0;
  };
  // An entry of an epoll set.
  struct Interest {
    std::int32_t number = 0;  // Under which it was added.
    std::uint32_t events = 0;
    std::uint64_t data = 0;
    std::int32_t holder = 0;    // The number under which the process has that open file now, or -1.
    std::int32_t relative = 0;  // If only a relative has it, under that number: its pid.
    // It is one-shot and has fired, or edge-triggered and has reported its file's present state.
    std::uint64_t is_spent = 0;
  };
  struct ExtendedAttribute {
    Slice name;
    Slice value;
  };
  // An array of Range follows it: the parts of the file that are not holes, and are in the image.
  struct UnlinkedState {
    std::array<timespec, 2> times{};  // As for futimens(3).
    std::uint64_t size = 0;
    std::int32_t seals = 0;         // Of a memfd.
    std::uint32_t was_removed = 0;  // Then, unlike an O_TMPFILE, it cannot be given a name.
    std::uint32_t owner = 0;
    std::uint32_t group = 0;
    Slice attributes;  // An array of ExtendedAttribute. An access control list is one.
  };
  struct SocketState {
    SocketOptions options;
    std::uint32_t has_input_ended = 0;  // By shutdown(2), or because the peer is closed.
    std::uint32_t was_reset = 0;        // The peer was closed with bytes that it had not read.
    // For a socket with a `path`: that file's mode, and whether the name is this end's own.
    std::uint32_t file_mode = 0;
    std::uint32_t is_server = 0;
  };
  // Who is signalled under O_ASYNC, or when a lease is broken. See fcntl(2).
  struct SignalOwner {
    enum class Kind : std::uint32_t { nobody, main_thread, process, group, own_group };

    Kind kind = Kind::nobody;
    std::int32_t pid = 0;     // Of a member of the family, which may lead the group.
    std::int64_t signal = 0;  // Zero means SIGIO.
  };

  std::int32_t number = 0;
  Kind kind = Kind::placeholder;
  std::int32_t status_flags = 0;
  std::int32_t descriptor_flags = 0;
  std::int64_t other = -1;
  std::uint64_t position = 0;
  std::uint64_t contents_size = 0;  // Of an unlinked file, whose bytes are in the image.
  // Of a named file. For an unlinked one whose offset is inherited, the number under which it was.
  std::uint64_t owner = 0;
  // Of an unlinked file, which may yet be given a name.
  // For a named file, 1 if it is open for writing and the offset is at its end.
  // For a named pipe, 1 if this reader has never had a writer, and so shows no POLLHUP.
  std::uint64_t mode = 0;
  std::uint64_t last_use = 0;  // Of an inherited file's offset. See offset_use.hpp.
  Inode unlinked;              // Of an unlinked file, so that its mappings can be found.
  SignalOwner signal_owner;
  Slice path;
  Slice details;
  Slice packets;  // The 32-bit sizes of the packets with which a pipe's unread bytes begin.
  Slice locks;    // An array of Lock (lock_lines.hpp).

  [[nodiscard]] Slice extents() const {
    constexpr std::uint32_t skipped = sizeof(UnlinkedState);
    return {details.offset + skipped, details.size - skipped};
  }
  [[nodiscard]] bool awaits_first_writer() const { return kind == Kind::pipe && mode != 0; }
  [[nodiscard]] bool was_written_to_end() const { return kind == Kind::named && mode != 0; }
};

}  // namespace tocsin::image
