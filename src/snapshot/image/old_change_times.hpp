// Lets a restored process go on seeing the ctimes that its files had at the checkpoint.
//
// Programs pick their newest file by the ctime, and `tar` takes a new one for a change. An undo
// moves the ctime of all that it touches, and nothing can set it back. So the results of stat and
// its kin are translated (diversion.hpp), for each file until it is next changed.
#pragma once

#include <sys/stat.h>

namespace tocsin::image {

// In a restored process.
void renew_old_change_times();
[[nodiscard]] bool has_old_change_times();

// These need the true inode number.
void show_old_change_time(struct stat& status);
void show_old_change_time(struct statx& status);

}  // namespace tocsin::image
