#pragma once

#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <string>

#include "snapshot/image/query_addresses.hpp"

namespace tocsin::image {

// The tracer replaces the path, if what the saved process held there has been moved.
struct PlaceQuery {
  static constexpr int address = place_query_address;

  std::array<char, PATH_MAX> path{};
};

// Where that is now. See files/recording/held_inodes.hpp.
[[nodiscard]] std::string present_place_of(const std::string& path);

// Like open(2), for a file that the saved process had open. Its mode may since forbid that, or may
// from the start, as after creat(path, 0444). If this user owns it, the mode gives way for a
// moment.
//
// Whoever can write to its folder may have put something else in its place. So this throws Error at
// another user's link, and at a file for writing that belongs neither to `owner` nor to this user.
[[nodiscard]] int open_again(const std::string& path, int flags, std::uint64_t owner);

// An NFS client remembers for up to a minute that a name was missing, unless its folder is opened.
// So this opens each folder above `path`, from the top.
void refresh_folders_above(const std::string& path);

// Calls `look_up`, which returns -1 with errno set if it fails. Before it believes ENOENT, it has
// the file server asked again.
[[nodiscard]] int look_up_afresh(const std::string& path, const auto& look_up) {
  const int result = look_up();
  if (result >= 0 || errno != ENOENT) return result;
  refresh_folders_above(path);
  return look_up();
}

}  // namespace tocsin::image
