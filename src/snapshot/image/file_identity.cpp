#include "snapshot/image/file_identity.hpp"

#include <elf.h>
#include <unistd.h>

#include <algorithm>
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
// A larger one is read once. The job is paused meanwhile, so a huge one takes several checkpoints.
constexpr off_t first_portion = off_t{8} << 30;
constexpr off_t later_portion = 256 << 20;

bool has_build_id(std::string_view first_page) {
  constexpr std::string_view note("\3\0\0\0GNU\0", 8);  // NT_GNU_BUILD_ID, and the note's owner.
  return first_page.starts_with(ELFMAG) && first_page.find(note) != std::string_view::npos;
}

class Fingerprint {
 public:
  Fingerprint() = default;
  explicit Fingerprint(off_t start) : offset_(start) {}

  // Goes on for about `portion` bytes. Returns zero until it has covered the file.
  std::uint64_t extend(int file, off_t size, off_t portion) {
    // The program may have opened the file with O_DIRECT.
    alignas(page_size) static std::array<std::uint64_t, (32 << 10) / 8> words;
    for (const off_t end = std::min(size, offset_ + portion); offset_ < end;) {
      const off_t wanted = std::min<off_t>(offset_ == 0 ? page_size : sizeof words, size - offset_);
      const std::span piece = std::span(words).first((wanted + 7) / 8);
      if (raw::pread(file, piece.data(), round_up_to_page(wanted), offset_) < wanted) return 0;
      std::ranges::fill(std::as_writable_bytes(piece).subspan(wanted), std::byte{});
      for (const std::uint64_t word : piece)
        hash_ = (hash_ ^ hash_ >> 29 ^ word) * 0x9e37'79b9'7f4a'7c15;
      const bool is_enough =
          offset_ == 0 &&
          has_build_id({reinterpret_cast<const char*>(piece.data()), piece.size_bytes()});
      offset_ = is_enough ? size : offset_ + wanted;
    }
    return offset_ == size ? hash_ | 1 : 0;
  }

 private:
  off_t offset_ = 0;
  std::uint64_t hash_ = 0;
};

FileIdentity identify_cheaply(int file, const struct stat& status) {
  const off_t portion = status.st_size <= small_file_size ? small_file_size : 1;
  return {.size = static_cast<std::uint64_t>(status.st_size),
          .modified_ns = status.st_mtim.tv_sec * 1'000'000'000ULL + status.st_mtim.tv_nsec,
          .fingerprint = Fingerprint().extend(file, status.st_size, portion)};
}

// It may change after a save has listed its page, so it lies within one.
struct alignas(64) LargeFile {
  std::size_t path_hash = 0;
  ino_t inode = 0;
  unsigned restore_count = 0;
  FileIdentity identity;  // Without the fingerprint.
  Fingerprint fingerprint;
};

// Those that this process has read.
std::array<LargeFile, 256> large_files;
std::size_t large_file_count = 0;

std::uint64_t large_fingerprint(int file, std::string_view path, const struct stat& status,
                                const FileIdentity& present) {
  const LargeFile fresh{std::hash<std::string_view>()(path), status.st_ino,
                        running_clock::restore_count, present};
  LargeFile* vacant =
      large_file_count < large_files.size() ? &large_files[large_file_count] : nullptr;
  for (LargeFile& known : std::span(large_files).first(large_file_count)) {
    // A restored process may have other files under the same numbers.
    const bool is_stale = known.restore_count != fresh.restore_count;
    if (is_stale && vacant == nullptr) vacant = &known;
    if (known.inode != fresh.inode || known.path_hash != fresh.path_hash) continue;
    if (known.identity.size == present.size && known.identity.modified_ns == present.modified_ns) {
      known.restore_count = fresh.restore_count;
      return known.fingerprint.extend(file, status.st_size, later_portion);
    }
    if (!is_stale) return 0;
  }
  if (vacant == nullptr) return 0;
  large_file_count = std::min(large_file_count + 1, large_files.size());
  *vacant = fresh;
  return vacant->fingerprint.extend(file, status.st_size, first_portion);
}

// Where the last segment ends, in a file that has a build ID. Zero for any other.
off_t end_of_code(int file, off_t size) {
  alignas(page_size) static std::array<char, page_size> page;
  const ssize_t length = raw::pread(file, page.data(), page.size(), 0);
  if (std::cmp_less(length, page.size()) || !has_build_id({page.data(), page.size()})) return 0;
  Elf64_Ehdr header;
  std::memcpy(&header, page.data(), sizeof header);
  std::uint64_t end = 0;
  Elf64_Phdr segment;
  for (std::uint64_t index = 0, at = header.e_phoff;
       index < header.e_phnum && at <= page.size() - sizeof segment;
       ++index, at += sizeof segment) {
    std::memcpy(&segment, &page[at], sizeof segment);
    if (segment.p_type == PT_LOAD) end = std::max(end, segment.p_offset + segment.p_filesz);
  }
  return static_cast<off_t>(std::min<std::uint64_t>(end, size));
}

// From the second page on. Zero if there is none, or it cannot be read.
std::uint64_t fingerprint_of_code(int file, off_t size) {
  const off_t end = end_of_code(file, size);
  return std::cmp_greater(end, page_size) ? Fingerprint(page_size).extend(file, end, end) : 0;
}

// It lies within one page, as a LargeFile does.
struct alignas(16) KnownCode {
  std::uint64_t key = 0;
  std::uint64_t fingerprint = 0;
};

std::array<KnownCode, 1024> known_code;

std::uint64_t remembered_code(int file, std::string_view path, const FileIdentity& identity) {
  const std::uint64_t key =
      (std::hash<std::string_view>()(path) + identity.fingerprint + 2 * identity.modified_ns) | 1;
  for (KnownCode& known : known_code) {
    if (known.key == key) return known.fingerprint;
    if (known.key != 0) continue;
    const std::uint64_t fingerprint = fingerprint_of_code(file, static_cast<off_t>(identity.size));
    if (fingerprint != 0) known = {key, fingerprint};
    return fingerprint;
  }
  return 0;
}

}  // namespace

FileIdentity identify(int file, std::string_view path, const struct stat& status) {
  FileIdentity identity = identify_cheaply(file, status);
  if (identity.fingerprint != 0) {
    identity.code = remembered_code(file, path, identity);
    return identity;
  }
  identity.fingerprint = large_fingerprint(file, path, status, identity);
  identity.place = LocalFileSample::of(file).place;
  return identity;
}

bool is_same_file(const FileIdentity& saved, int file) {
  struct stat status {};
  if (raw::fstat(file, &status) < 0) return false;
  const FileIdentity found = identify_cheaply(file, status);
  if (saved.size != found.size) return false;
  const bool has_same_time = saved.modified_ns == found.modified_ns;
  if (saved.fingerprint == 0) return has_same_time;
  if (found.fingerprint != 0) {
    return saved.fingerprint == found.fingerprint &&
           (saved.code == 0 || saved.code == fingerprint_of_code(file, status.st_size));
  }
  // The parts of an input that were unpacked on several hosts may well have one time.
  return (has_same_time && (saved.place == 0 || saved.place == LocalFileSample::of(file).place)) ||
         saved.fingerprint == Fingerprint().extend(file, status.st_size, status.st_size);
}

}  // namespace tocsin::image
