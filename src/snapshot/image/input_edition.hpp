// A process reads on in the file that it has opened, even if somebody renames another over it. A
// restore has only the name, and must not splice the new edition onto the old.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string_view>

#include "snapshot/image/local_file_sample.hpp"

namespace tocsin::image {

// The tracer holds on to an input that it has not read to the end, so that a rollback can compare
// all of it with a new edition. A process asks for it as it does with a NameQuery.
struct EditionQuery {
  static constexpr int address = -0x7c56;

  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  pid_t holder = 0;  // Zero if there is none.
  int descriptor = -1;
};

struct InputEdition {
  // For a script, which must not be edited in place either.
  static constexpr std::uint64_t no_inode = UINT64_MAX;

  std::uint64_t inode = 0;    // Zero if nothing is known.
  std::uint64_t born_ns = 0;  // Zero if it is not known. An inode's number is soon used again.
  std::int64_t modified_s = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;  // Of a few pieces.
  InputDigest digest;
  // Nothing else vouches for the bytes between the pieces, since the file is too large.
  bool needs_its_time = false;

  // `local` is the sample of that file. Allocates nothing.
  [[nodiscard]] static InputEdition of(int file, std::string_view path, const struct stat& status,
                                       const LocalFileSample& local);
  // A copy will do, as from an undo or a backup, and so will an edition that has only grown.
  [[nodiscard]] bool is_replaced_by(int file) const;
  // Whether it is still the same file, and some of the bytes that it had are now others.
  [[nodiscard]] bool is_overwritten_in(int file) const;
};

}  // namespace tocsin::image
