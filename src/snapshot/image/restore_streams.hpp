// Makes an image's pipes and pairs of sockets again, with their unread bytes.
#pragma once

#include <array>

#include "base/descriptor.hpp"
#include "snapshot/image/description.hpp"

namespace tocsin::image {

struct SavedEnd {
  const Description* image = nullptr;
  const OpenFile* file = nullptr;  // Null for an end that is closed.
};

// Returns a descriptor of each end, which the caller owns. The ends may be in two images, and only
// the second may be closed. Throws Error.
[[nodiscard]] std::array<int, 2> make_stream(SavedEnd first, SavedEnd second);

// Make it after the connections that have its path. Throws Error.
[[nodiscard]] Descriptor make_listener(SavedEnd saved);

}  // namespace tocsin::image
