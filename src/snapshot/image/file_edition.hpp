// Decides whether a file is the same as when it was noted. Only two things prove that it is:
//
//   - Its handle and its ctime are unchanged, and that ctime was already in the past when it was
//     noted. Any later write would have given it another.
//   - All the bytes that it had give the same checksum. So a copy will do, whatever its times.
//
// Git's index follows the same rule, and calls a file whose ctime was too recent "racily clean".
// Nothing here allocates, so a process may use it while its threads are parked.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "base/time.hpp"

namespace tocsin::image {

struct FileEdition {
  enum class Verdict : std::uint8_t {
    same,
    grown,  // It is the same file, and still begins with the bytes that it had.
    different,
    unknown,
  };

  std::uint64_t inode = 0;
  // A hash that tells the file from all others. On a file server, every client gets the same.
  std::uint64_t handle = 0;
  std::int64_t changed_ns = 0;  // The ctime. Zero if the file system keeps none.
  std::int64_t modified_ns = 0;
  std::uint64_t size = 0;
  // Of the first `covered` bytes. Zero if they have yet to be read.
  std::uint64_t checksum = 0;
  std::uint64_t covered = 0;  // The size, except for code: see `of_code`.
  // Whether the ctime was in the past. It is a word, since images hold this struct as it is.
  std::uint32_t is_settled = 0;
  std::uint32_t is_local = 0;  // It is on a disk of this host, and not on a file server.

  // Without a checksum. Empty unless it is a regular file. The descriptor may have O_PATH.
  [[nodiscard]] static std::optional<FileEdition> of(int file);
  // For a program or a library that is mapped. The checksum covers the segments that are loaded,
  // and is computed once for each process. Empty unless `file` is an ELF file, or may be data, of
  // which the checksum covers all.
  [[nodiscard]] static std::optional<FileEdition> of_code(int file, bool may_be_data = false);

  // Whether the handle, the times and the size are equal. That proves nothing unless `is_settled`.
  [[nodiscard]] bool has_stamp_of(const FileEdition& other) const {
    return handle == other.handle && changed_ns == other.changed_ns &&
           modified_ns == other.modified_ns && size == other.size;
  }
  // The longest time for which the file system may give all changes one ctime.
  [[nodiscard]] Duration tick() const;
  // Reads `file` only if the stamp proves nothing.
  [[nodiscard]] Verdict compare(int file) const;

  static auto fields(auto& self) {
    return std::tie(self.inode, self.handle, self.changed_ns, self.modified_ns, self.size,
                    self.checksum, self.covered, self.is_settled, self.is_local);
  }
};

// The checksum of a file's first bytes, which may be computed in portions. A hole counts as the
// zeros that it stands for, but takes no time.
class FileChecksum {
 public:
  // Reads on towards `size`, and takes what it reads from `budget`. Returns the checksum once it is
  // complete, and zero until then, or if the file cannot be read.
  [[nodiscard]] std::uint64_t extend(int file, std::uint64_t size, std::uint64_t& budget);
  [[nodiscard]] static std::uint64_t of(int file, std::uint64_t size);

 private:
  std::uint64_t offset_ = 0;
  std::uint64_t sum_ = 0;
};

}  // namespace tocsin::image
