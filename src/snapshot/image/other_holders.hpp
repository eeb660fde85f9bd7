// An image holds a copy of each file that has no name, so the process must be alone with it.
#pragma once

#include <string_view>

#include "snapshot/image/draft.hpp"
#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

// Looks among this machine's processes. `path` is the target of the file's link in /proc/self/fd.
[[nodiscard]] MaybeObstacle check_for_other_holders(int descriptor, Inode inode,
                                                    std::string_view path);

// The same search, for a process that is neither this one nor a relative.
[[nodiscard]] std::optional<pid_t> find_stranger_with(Inode inode, std::string_view path);

}  // namespace tocsin::image
