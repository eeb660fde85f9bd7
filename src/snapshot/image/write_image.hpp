#pragma once

#include "snapshot/image/draft.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

// Writes the draft's tables, and then the bytes that they list. `saver` is as for a Lender.
[[nodiscard]] MaybeObstacle write_image(Draft& draft, const Targets& targets, const Thread& saver,
                                        ImageTally& tally);

}  // namespace tocsin::image
