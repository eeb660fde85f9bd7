#include "snapshot/image/lock_lines.hpp"

#include <sys/sysmacros.h>

#include "snapshot/image/proc.hpp"

namespace tocsin::image {

std::optional<LockLine> parse_lock(std::string_view line) {
  take_word(line);
  const std::string_view kind = take_word(line);
  if (kind == "LEASE" && take_word(line) == "ACTIVE" && take_word(line) == "READ")
    return {{.lock = {.command = F_SETLEASE}}};
  if (kind != "POSIX" && kind != "OFDLCK" && kind != "FLOCK") return std::nullopt;

  LockLine parsed;
  Lock& lock = parsed.lock;
  lock.command = kind == "POSIX" ? F_SETLK : kind == "OFDLCK" ? F_OFD_SETLK : flock_command;
  take_word(line);
  lock.is_exclusive = take_word(line) == "WRITE" ? 1 : 0;
  std::string_view taker = take_word(line);
  parsed.taker = taker.starts_with('-') ? -1 : static_cast<pid_t>(take_number(taker));
  const std::uint64_t major = take_number(line, 16);
  parsed.file.device = makedev(major, take_number(line, 16));
  parsed.file.number = take_number(line);
  lock.start = take_number(line);
  if (line != "EOF") lock.size = take_number(line) - lock.start + 1;
  return parsed;
}

}  // namespace tocsin::image
