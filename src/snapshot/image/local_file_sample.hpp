// Hosts may have different files under one path, as their parts of an input on a scratch disk. A
// sample of the contents tells such a namesake from a copy, whose times may well differ.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>

namespace tocsin::image {

struct LocalFileSample {
  std::uint64_t disk = 0;  // A hash of the host's name and the device. Zero if there is no sample.
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;

  // Empty unless it is a regular file on a host's own disk, and open for reading. Allocates
  // nothing.
  [[nodiscard]] static LocalFileSample of(int file);
  // Whether `file` is on another disk, and has other contents. It may have grown.
  [[nodiscard]] bool is_namesake(int file) const;

  static auto fields(auto& self) { return std::tie(self.disk, self.size, self.checksum); }
};

// The agent lists the absolute paths of --protect-ignore in this variable, one on each line.
inline constexpr const char* ignored_variable = "TOCSIN_PROTECT_IGNORE";

// Each host has its own of these, such as a cache of user names, and they are not the job's input.
[[nodiscard]] bool is_system_file(std::string_view path);
// By that variable.
[[nodiscard]] bool is_ignored(const std::string& path);

}  // namespace tocsin::image
