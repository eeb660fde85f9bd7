#pragma once

#include <string_view>

#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

// For an open or mapped device or kernel object, whose state is out of our reach.
[[nodiscard]] inline Obstacle device_obstacle(std::string_view name) {
  for (const std::string_view gpu : {"/dev/nvidia", "/dev/kfd", "/dev/dri/"}) {
    if (!name.starts_with(gpu)) continue;
    return lasting("uses a GPU ({}), whose memory cannot be saved; run it on processors alone",
                   name);
  }
  if (name.find("[io_uring]") != std::string_view::npos) {
    return lasting("uses io_uring, whose requests cannot be saved; have it use read and write");
  }
  return lasting("uses {}, whose state cannot be saved; have the program do without it", name);
}

}  // namespace tocsin::image
