#pragma once

#include <string>

namespace tocsin::image {

// Like open(2), for a file that the saved process had open. Its mode may since forbid that, or may
// from the start, as after creat(path, 0444). If this user owns it, the mode gives way for a
// moment.
[[nodiscard]] int open_again(const std::string& path, int flags);

}  // namespace tocsin::image
