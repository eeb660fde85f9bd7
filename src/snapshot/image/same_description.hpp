#pragma once

#include <sys/types.h>

#include "snapshot/image/inode.hpp"

namespace tocsin::image {

// Whether this process's descriptor `own` and the descriptor `other` of `process`, which are both
// of that file, have one open file description, and so one offset. Allocates nothing.
[[nodiscard]] bool have_same_description(Inode file, int own, pid_t process, int other);

}  // namespace tocsin::image
