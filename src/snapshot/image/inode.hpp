#pragma once

#include <sys/types.h>

#include <compare>

namespace tocsin::image {

struct Inode {
  dev_t device = 0;
  ino_t number = 0;
  auto operator<=>(const Inode&) const = default;
};

}  // namespace tocsin::image
