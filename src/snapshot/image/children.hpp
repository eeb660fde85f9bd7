#pragma once

#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

// A child is not part of an image, and a restored process could not wait for it. That goes for one
// that has exited too, until the process has collected its status.
[[nodiscard]] MaybeObstacle check_for_children();

}  // namespace tocsin::image
