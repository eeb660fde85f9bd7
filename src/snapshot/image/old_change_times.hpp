// Lets a restored process go on seeing the ctimes that its files had at the checkpoint.
//
// Programs pick their newest file by the ctime, and `tar` takes a new one for a change. An undo
// moves the ctime of all that it touches, and nothing can set it back. So the results of stat and
// its kin are translated (diversion.hpp), for each file until it is next changed.
#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace tocsin::image {

// In a restored process.
void renew_old_change_times();
[[nodiscard]] bool has_old_change_times();

// These need the true inode number.
void show_old_change_time(struct stat& status);
void show_old_change_time(struct statx& status);

// Puts `known_time(inode, ctime)` in the ctime's place. False if that changes nothing.
bool show_change_time(std::uint64_t inode, auto& time, const auto& modified,
                      const auto& known_time) {
  constexpr std::int64_t second = 1'000'000'000;
  // It has been written since the undo, perhaps by a host whose clock is behind.
  if (time.tv_sec == modified.tv_sec && time.tv_nsec == modified.tv_nsec) return false;
  // A file system may hold any time, and one that does not fit has no alias.
  if (time.tv_sec < 0 || time.tv_sec >= INT64_MAX / second) return false;
  const std::int64_t real_ns = time.tv_sec * second + time.tv_nsec;
  const std::int64_t known_ns = known_time(inode, real_ns);
  time.tv_sec = known_ns / second;
  time.tv_nsec = known_ns % second;
  return known_ns != real_ns;
}
bool show_change_time(struct stat& status, const auto& known_time) {
  return show_change_time(status.st_ino, status.st_ctim, status.st_mtim, known_time);
}
bool show_change_time(struct statx& status, const auto& known_time) {
  return show_change_time(status.stx_ino, status.stx_ctime, status.stx_mtime, known_time);
}

}  // namespace tocsin::image
