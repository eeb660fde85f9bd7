#include "snapshot/image/file_identity.hpp"

#include <elf.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <string_view>

namespace tocsin::image {
namespace {

// Every checkpoint reads these files again.
constexpr off_t small_file_size = 1 << 20;

bool has_build_id(std::string_view first_page) {
  constexpr std::string_view note("\3\0\0\0GNU\0", 8);  // NT_GNU_BUILD_ID, and the note's owner.
  return first_page.starts_with(ELFMAG) && first_page.find(note) != std::string_view::npos;
}

std::uint64_t fingerprint(int file, off_t size) {
  std::uint64_t hash = 0;
  for (off_t offset = 0; offset < size; offset += page_size) {
    std::array<std::uint64_t, page_size / 8> words{};
    if (::pread(file, words.data(), page_size, offset) <= 0) return 0;
    for (const std::uint64_t word : words)
      hash = (hash ^ hash >> 29 ^ word) * 0x9e37'79b9'7f4a'7c15;
    if (offset > 0) continue;
    if (has_build_id({reinterpret_cast<const char*>(words.data()), page_size})) break;
    if (size > small_file_size) return 0;
  }
  return hash | 1;
}

}  // namespace

FileIdentity identify(int file, const struct stat& status) {
  return {.size = static_cast<std::uint64_t>(status.st_size),
          .modified_ns = status.st_mtim.tv_sec * 1'000'000'000ULL + status.st_mtim.tv_nsec,
          .fingerprint = fingerprint(file, status.st_size)};
}

bool is_same_file(const FileIdentity& saved, const FileIdentity& found) {
  return saved.size == found.size &&
         (saved.fingerprint != 0 ? saved.fingerprint == found.fingerprint
                                 : saved.modified_ns == found.modified_ns);
}

}  // namespace tocsin::image
