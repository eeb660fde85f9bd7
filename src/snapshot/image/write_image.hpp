#pragma once

#include "snapshot/image/draft.hpp"
#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

// Writes the draft's tables to the start of `file`, and then the bytes that they list.
[[nodiscard]] MaybeObstacle write_image(Draft& draft, int file, std::uint64_t& size);

}  // namespace tocsin::image
