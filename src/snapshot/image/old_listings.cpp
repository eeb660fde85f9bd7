#include "snapshot/image/old_listings.hpp"

#include <dirent.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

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

struct Listing {
  int folder = -1;         // Negative once it is of no more use.
  bool is_served = false;  // It is from before a restore.
  long position = 0;       // The descriptor's, at which the entry `next` is due.
  long first_position = position;
  std::span<std::byte> area;  // A mapping.
  std::size_t size = 0;
  std::size_t next = 0;

  [[nodiscard]] bool read_ahead();
  [[nodiscard]] bool go_back();
  [[nodiscard]] bool follow_descriptor();
};

std::array<Listing, 1024> listing_table;
std::span<Listing> listings;

bool Listing::read_ahead() {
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
bool Listing::go_back() {
  if (size == 0) return true;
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

// False if the program has rewound it, or its number has gone to another.
bool Listing::follow_descriptor() {
  const long found = seek(folder, 0, SEEK_CUR);
  if (found <= 0) return false;
  if (std::exchange(position, found) == found) return true;
  next = 0;
  if (found == first_position) return true;
  while (next < size) {
    const dirent64& entry = entry_at(&area[next]);
    next += entry.d_reclen;
    if (entry.d_off == found) return true;
  }
  return false;
}

Listing* find_served(int folder) {
  const auto found = std::ranges::find(listings, folder, &Listing::folder);
  if (folder < 0 || found == listings.end() || !found->is_served) return nullptr;
  if (found->follow_descriptor()) return &*found;
  found->folder = -1;
  return nullptr;
}

}  // namespace

void drop_unused_listings() {
  std::size_t count = 0;
  for (const Listing& listing : listings) {
    if (find_served(listing.folder) == &listing) {
      listing_table[count++] = listing;
    } else if (!listing.area.empty()) {
      raw::munmap(listing.area.data(), listing.area.size());
    }
  }
  listings = listings.first(count);
}

MaybeObstacle note_listing(int folder) {
  const long position = seek(folder, 0, SEEK_CUR);
  if (position <= 0 || find_served(folder) != nullptr) return std::nullopt;
  if (listings.size() == listing_table.size()) {
    return passing("is reading over {} folders; have the program close some", listings.size());
  }
  listings = std::span(listing_table).first(listings.size() + 1);
  Listing& listing = listings.back() = {.folder = folder, .position = position};
  // A folder that has been removed gives ENOENT.
  const bool is_read = listing.read_ahead() || errno == ENOENT;
  const MaybeObstacle obstacle = is_read ? MaybeObstacle() : cannot("read ahead in a folder");
  return listing.go_back() ? obstacle : lasting("has lost its place in a folder");
}

void renew_old_listings() {
  for (Listing& listing : listings) {
    listing.is_served = true;
    // Only the start, at zero, means the same in every folder.
    if (seek(listing.folder, 0, SEEK_CUR) == 0) seek(listing.folder, 1);
    listing.position = seek(listing.folder, 0, SEEK_CUR);
  }
}

bool has_old_listings() { return !listings.empty(); }

std::optional<long> read_old_listing(int folder, std::span<std::byte> out) {
  Listing* listing = find_served(folder);
  if (listing == nullptr) return std::nullopt;
  std::size_t count = 0;
  long position = listing->position;
  while (listing->next < listing->size) {
    const dirent64& entry = entry_at(&listing->area[listing->next]);
    if (entry.d_reclen > out.size() - count) break;
    std::ranges::copy(listing->area.subspan(listing->next, entry.d_reclen), &out[count]);
    count += entry.d_reclen;
    listing->next += entry.d_reclen;
    position = entry.d_off;
  }
  if (count == 0) return listing->next < listing->size ? -EINVAL : 0;
  // So that a duplicate of the descriptor, and a seek back to this position, find their place.
  if (position > 0 && seek(folder, position) == position) listing->position = position;
  return static_cast<long>(count);
}

}  // namespace tocsin::image
