#include "snapshot/image/old_listings.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "snapshot/image/draft.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

constexpr std::size_t read_size = 32 << 10;

long seek(int folder, long position, int origin = SEEK_SET) {
  return system_call(SYS_lseek, folder, position, origin);
}

long read_entries(int folder, std::span<std::byte> out) {
  return system_call(SYS_getdents64, folder, out.data(), out.size());
}

const dirent64& entry_at(const std::byte* address) {
  return *reinterpret_cast<const dirent64*>(address);
}

Inode inode_of(int folder) {
  struct stat status {};
  system_call(SYS_fstat, folder, &status);
  return {status.st_dev, status.st_ino};
}

// A restored descriptor is told from a new one for the same folder by the signal that it would send
// for asynchronous input, which a folder has none of. That passes to its duplicates.
constexpr int old_mark = SIGSYS;
void set_mark(int folder, int mark) { system_call(SYS_fcntl, folder, F_SETSIG, mark); }
bool has_mark(int folder) { return system_call(SYS_fcntl, folder, F_GETSIG) == old_mark; }

// The entries that were yet to be read, and then all of them again, for a seek to an earlier one.
struct Listing {
  Inode inode;
  bool is_served = false;  // It is from before a restore.
  long position = 0;       // The descriptor's, at which the entry `next` is due.
  long first_position = position;
  std::span<std::byte> area;  // A mapping.
  std::size_t rest_size = 0;
  std::size_t size = 0;
  std::size_t next = 0;
  std::size_t end = 0;  // Of the part that `next` is in.

  [[nodiscard]] bool read_ahead(int folder);
  [[nodiscard]] bool go_back(int folder) const;
  [[nodiscard]] bool move_to(long wanted);
  void release() {
    if (!area.empty()) raw::munmap(area.data(), area.size());
    *this = {};
  }
};

// A descriptor that was in the midst of a listing at the last save.
struct Reader {
  int folder = -1;
  Listing* listing = nullptr;
};

constexpr std::size_t table_size = 1024;
std::array<Listing, table_size> listing_table;
std::array<Reader, table_size> reader_table;
std::span<Listing> listings;  // Some may be vacant.
std::span<Reader> readers;

bool Listing::read_ahead(int folder) {
  for (long count = 1; count > 0; size += count) {
    if (area.size() - size < read_size) {
      const std::size_t larger = 2 * (area.size() + read_size);
      void* moved = area.empty() ? raw::mmap(nullptr, larger, PROT_READ | PROT_WRITE,
                                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                                 : raw::mremap(area.data(), area.size(), larger, MREMAP_MAYMOVE);
      if (moved == MAP_FAILED) return false;
      area = {static_cast<std::byte*>(moved), larger};
    }
    count = read_entries(folder, area.subspan(size, read_size));
    if (count < 0) errno = static_cast<int>(-count);
    if (count < 0) return false;
  }
  return true;
}

// To where the program was. Before Linux 6.6 a position on tmpfs counts entries, so after a removal
// the old one is too far on, and the entry has to be looked for from the start.
bool Listing::go_back(int folder) const {
  if (rest_size == 0) return true;
  const std::string_view wanted = entry_at(area.data()).d_name;
  alignas(dirent64) std::array<std::byte, 4096> buffer;
  seek(folder, position);
  if (read_entries(folder, buffer) > 0 && entry_at(buffer.data()).d_name != wanted) {
    long before = seek(folder, 0);
    for (long count = 0; (count = read_entries(folder, buffer)) > 0;) {
      for (long offset = 0; offset < count; offset += entry_at(&buffer[offset]).d_reclen) {
        const dirent64& entry = entry_at(&buffer[offset]);
        if (entry.d_name == wanted) return seek(folder, before) >= 0;
        before = entry.d_off;
      }
    }
  }
  return seek(folder, position) >= 0;
}

bool Listing::move_to(long wanted) {
  std::optional<std::size_t> found;
  if (wanted == first_position) found = 0;
  for (std::size_t offset = 0; !found && offset < size;) {
    const dirent64& entry = entry_at(&area[offset]);
    offset += entry.d_reclen;
    if (entry.d_off == wanted) found = offset;
  }
  if (!found) return false;
  position = wanted;
  next = *found;
  end = next <= rest_size ? rest_size : size;
  return true;
}

Listing* find_served(int folder) {
  if (!has_mark(folder)) return nullptr;
  const long position = seek(folder, 0, SEEK_CUR);
  const Inode inode = inode_of(folder);
  const auto may_be_it = [&](const Listing& each) {
    return position > 0 && each.is_served && each.inode == inode;
  };
  for (Listing& listing : listings) {
    if (may_be_it(listing) && listing.position == position) return &listing;
  }
  for (Listing& listing : listings) {
    if (may_be_it(listing) && listing.move_to(position)) return &listing;
  }
  set_mark(folder, 0);  // The program has rewound it.
  return nullptr;
}

Listing* find_vacant() {
  const auto found = std::ranges::find(listings, Inode{}, &Listing::inode);
  if (found != listings.end()) return &*found;
  if (listings.size() == table_size) return nullptr;
  listings = std::span(listing_table).first(listings.size() + 1);
  return &listings.back();
}

MaybeObstacle read_listing(int folder, Listing& listing) {
  // A folder that has been removed gives ENOENT.
  const bool is_read = listing.read_ahead(folder) || errno == ENOENT;
  const MaybeObstacle obstacle = is_read ? MaybeObstacle() : cannot("read ahead in a folder");
  listing.end = listing.rest_size = listing.size;
  if (!listing.go_back(folder)) return lasting("has lost its place in a folder");
  // To rewind the program's own descriptor would renew what some file systems cache for it.
  const long again = system_call(SYS_openat, folder, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (again < 0) return obstacle;
  std::ignore = listing.read_ahead(static_cast<int>(again));
  system_call(SYS_close, again);
  return obstacle;
}

}  // namespace

void begin_listings() {
  readers = {};
  for (Listing& listing : listings) {
    if (!listing.is_served) listing.release();
  }
}

MaybeObstacle note_listing(int folder) {
  const long position = seek(folder, 0, SEEK_CUR);
  Listing* served = find_served(folder);
  if (position <= 0) return std::nullopt;
  Listing* listing = served != nullptr ? served : find_vacant();
  if (listing == nullptr || readers.size() == table_size) {
    return passing("is reading over {} folders; have the program close some", table_size);
  }
  readers = std::span(reader_table).first(readers.size() + 1);
  readers.back() = {folder, listing};
  if (served != nullptr) return std::nullopt;
  *listing = {.inode = inode_of(folder), .position = position};
  return read_listing(folder, *listing);
}

void end_listings() {
  for (Listing& listing : listings) {
    if (std::ranges::count(readers, &listing, &Reader::listing) == 0) listing.release();
  }
}

void renew_old_listings() {
  for (const auto& [folder, listing] : readers) {
    // Only the start, at zero, means the same in every folder.
    if (seek(folder, 0, SEEK_CUR) == 0) seek(folder, 1);
    set_mark(folder, old_mark);
    listing->inode = inode_of(folder);
    listing->is_served = true;
    listing->position = seek(folder, 0, SEEK_CUR);
  }
}

bool has_old_listings() { return !readers.empty(); }

std::optional<long> read_old_listing(int folder, std::span<std::byte> out) {
  Listing* listing = find_served(folder);
  if (listing == nullptr) return std::nullopt;
  std::size_t count = 0;
  long position = listing->position;
  while (listing->next < listing->end) {
    const dirent64& entry = entry_at(&listing->area[listing->next]);
    if (entry.d_reclen > out.size() - count) break;
    std::ranges::copy(listing->area.subspan(listing->next, entry.d_reclen), &out[count]);
    count += entry.d_reclen;
    listing->next += entry.d_reclen;
    position = entry.d_off;
  }
  if (count == 0) return listing->next < listing->end ? -EINVAL : 0;
  // So that a duplicate of the descriptor, and a seek back to this position, find their place.
  if (position > 0 && seek(folder, position) == position) listing->position = position;
  return static_cast<long>(count);
}

// Its entries are as long, but have the type at their end and not before the name.
void convert_to_getdents(std::span<std::byte> entries) {
  while (!entries.empty()) {
    const std::size_t size = entry_at(entries.data()).d_reclen;
    const std::span tail = entries.first(size).subspan(offsetof(dirent64, d_type));
    std::ranges::rotate(tail, tail.begin() + 1);
    entries = entries.subspan(size);
  }
}

}  // namespace tocsin::image
