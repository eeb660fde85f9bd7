#pragma once

#include "snapshot/image/draft.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

// Writes the draft's tables, and then the bytes that they list. `saver` and `windows` are as for a
// Lender.
[[nodiscard]] MaybeObstacle write_image(Draft& draft, const Targets& targets, const Thread& saver,
                                        std::span<const Range> windows, ImageTally& tally);

}  // namespace tocsin::image
