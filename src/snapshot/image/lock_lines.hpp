// Parses the locks in /proc/locks and in a descriptor's fdinfo.
#pragma once

#include <fcntl.h>

#include <optional>
#include <string_view>
#include <tuple>

#include "snapshot/image/inode.hpp"

namespace tocsin::image {

inline constexpr int flock_command = -1;

struct Lock {
  // That takes it: F_SETLK, F_OFD_SETLK, F_SETLEASE, or `flock_command` for flock(2).
  std::int32_t command = 0;
  std::uint32_t is_exclusive = 0;
  std::uint64_t start = 0;
  std::uint64_t size = 0;  // Zero if it has no end.

  bool operator==(const Lock&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.command, self.is_exclusive, self.start, self.size);
  }
};

struct LockLine {
  Lock lock;
  pid_t taker = 0;  // -1 for F_OFD_SETLK.
  Inode file;       // As /proc/PID/maps shows it.

  bool operator==(const LockLine&) const = default;
};

// Such as "1: POSIX  ADVISORY  WRITE 359 00:13:11691 0 EOF". Empty for any other line, for a write
// lease, and for one that is being broken.
[[nodiscard]] std::optional<LockLine> parse_lock(std::string_view line);

}  // namespace tocsin::image
