#include "snapshot/image/file_identity.hpp"

#include <elf.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <span>
#include <string_view>
#include <utility>

#include "snapshot/image/raw.hpp"
#include "snapshot/image/running_clock.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

// Every checkpoint reads these files again.
constexpr off_t small_file_size = 1 << 20;
// The first checkpoint reads these. Hosts have their own copies of some, such as locale-archive.
constexpr off_t large_file_size = 1 << 30;

bool has_build_id(std::string_view first_page) {
  constexpr std::string_view note("\3\0\0\0GNU\0", 8);  // NT_GNU_BUILD_ID, and the note's owner.
  return first_page.starts_with(ELFMAG) && first_page.find(note) != std::string_view::npos;
}

// Zero if it would have to cover more than `size_max` bytes.
std::uint64_t fingerprint(int file, off_t size, off_t size_max) {
  std::uint64_t hash = 0;
  for (off_t offset = 0; offset < size; offset += page_size) {
    std::array<std::uint64_t, page_size / 8> words{};
    if (system_call(SYS_pread64, file, words.data(), page_size, offset) <= 0) return 0;
    for (const std::uint64_t word : words)
      hash = (hash ^ hash >> 29 ^ word) * 0x9e37'79b9'7f4a'7c15;
    if (offset > 0) continue;
    if (has_build_id({reinterpret_cast<const char*>(words.data()), page_size})) break;
    if (size > size_max) return 0;
  }
  return hash | 1;
}

FileIdentity identify_cheaply(int file, const struct stat& status) {
  return {.size = static_cast<std::uint64_t>(status.st_size),
          .modified_ns = status.st_mtim.tv_sec * 1'000'000'000ULL + status.st_mtim.tv_nsec,
          .fingerprint = fingerprint(file, status.st_size, small_file_size)};
}

struct LargeFile {
  dev_t device = 0;
  ino_t inode = 0;
  FileIdentity identity;
};

// Those that this process has read. A restored one may have other files under the same numbers.
std::array<LargeFile, 256> large_files;
std::size_t large_file_count = 0;
unsigned large_files_restore_count = 0;

std::uint64_t large_fingerprint(int file, const struct stat& status, const FileIdentity& present) {
  if (std::exchange(large_files_restore_count, running_clock::restore_count) !=
      running_clock::restore_count) {
    large_file_count = 0;
  }
  for (const LargeFile& known : std::span(large_files).first(large_file_count)) {
    if (known.device != status.st_dev || known.inode != status.st_ino) continue;
    const bool is_unchanged =
        known.identity.size == present.size && known.identity.modified_ns == present.modified_ns;
    return is_unchanged ? known.identity.fingerprint : 0;
  }
  if (large_file_count == large_files.size()) return 0;
  LargeFile& added = large_files[large_file_count++] = {status.st_dev, status.st_ino, present};
  return added.identity.fingerprint = fingerprint(file, status.st_size, large_file_size);
}

}  // namespace

FileIdentity identify(int file, const struct stat& status) {
  FileIdentity identity = identify_cheaply(file, status);
  if (identity.fingerprint == 0) identity.fingerprint = large_fingerprint(file, status, identity);
  return identity;
}

bool is_same_file(const FileIdentity& saved, int file) {
  struct stat status {};
  if (raw::fstat(file, &status) < 0) return false;
  const FileIdentity found = identify_cheaply(file, status);
  if (saved.size != found.size) return false;
  const bool has_same_time = saved.modified_ns == found.modified_ns;
  if (saved.fingerprint == 0) return has_same_time;
  if (found.fingerprint != 0) return saved.fingerprint == found.fingerprint;
  return has_same_time || saved.fingerprint == fingerprint(file, status.st_size, large_file_size);
}

}  // namespace tocsin::image
