// Hosts may have different files under one path, as their parts of an input on a scratch disk. Only
// the contents tell such a namesake from a copy, whose times may well differ.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

namespace tocsin::image {

// The checksum of an input, which the tracer keeps (files/recording/input_digests.hpp).
struct InputDigest {
  std::uint64_t covered = 0;  // Bytes from the start. Zero if there is no digest.
  std::uint64_t checksum = 0;
  std::int64_t modified_ns = 0;  // It has to vouch for the rest of a huge file.

  static auto fields(auto& self) { return std::tie(self.covered, self.checksum, self.modified_ns); }
};

[[nodiscard]] bool starts_with(int file, const InputDigest& digest);

// A process asks for one as it does with a NameQuery.
struct DigestQuery {
  static constexpr int address = -0x7c53;

  int descriptor = 0;
  InputDigest digest;
};

[[nodiscard]] InputDigest ask_for_digest(int file);

struct LocalFileSample {
  // Two hashes, either of which shows that a path leads where it did. The first is of the running
  // kernel and the folder, and holds if the file is replaced. The second is of the host's name and
  // the file, and holds if the host is rebooted. Zero if there is no sample.
  std::uint64_t place = 0;
  std::uint64_t identity = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;  // Of a few pieces. An output has no more than this.
  InputDigest digest;
  std::int64_t changed_ns = 0;  // Its ctime.
  std::int64_t taken_ns = 0;

  // Without the digest. Empty unless it is a regular file on a host's own disk, and open for
  // reading. Allocates nothing.
  [[nodiscard]] static LocalFileSample of(int file);
  // With it, in a process that is traced.
  [[nodiscard]] static LocalFileSample with_digest(int file);
  // Whether `file` is in another place, and is not known to have the same contents.
  [[nodiscard]] bool is_namesake(int file) const;

  static auto fields(auto& self) {
    return std::tie(self.place, self.identity, self.size, self.checksum, self.digest,
                    self.changed_ns, self.taken_ns);
  }
};

[[nodiscard]] bool is_on_local_disk(const std::string& path);

// Of a few pieces of the first `size` bytes. Empty if the file is shorter, or cannot be read.
[[nodiscard]] std::optional<std::uint64_t> checksum_of_pieces(int file, std::uint64_t size);

// The agent lists the absolute paths of --protect-ignore in this variable, one on each line.
inline constexpr const char* ignored_variable = "TOCSIN_PROTECT_IGNORE";

// Each host has its own of these, such as a cache of user names, and they are not the job's input.
[[nodiscard]] bool is_system_file(const std::string& path);
// By that variable.
[[nodiscard]] bool is_ignored(const std::string& path);

}  // namespace tocsin::image
