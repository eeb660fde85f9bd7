#pragma once

#include <cstdint>
#include <string>

namespace tocsin::image {

// Like open(2), for a file that the saved process had open. Its mode may since forbid that, or may
// from the start, as after creat(path, 0444). If this user owns it, the mode gives way for a
// moment.
//
// Whoever can write to its folder may have put something else in its place. So this throws Error at
// another user's link, and at a file for writing that belongs neither to `owner` nor to this user.
[[nodiscard]] int open_again(const std::string& path, int flags, std::uint64_t owner);

}  // namespace tocsin::image
