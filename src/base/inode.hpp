#pragma once

#include <sys/stat.h>

namespace tocsin {

// Tells one pipe from another, in any process that has either end. Zero if `file` is not open.
[[nodiscard]] inline ino_t inode_of(int file) {
  struct stat status {};
  return ::fstat(file, &status) == 0 ? status.st_ino : 0;
}

}  // namespace tocsin
