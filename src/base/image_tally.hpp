#pragma once

#include <cstdint>

namespace tocsin {

// What a process has found in saving itself, from which its agent plans the next checkpoint. The
// terms are those of snapshot/image/format.hpp.
struct ImageTally {
  std::uint64_t end = 0;      // Of the image, in its file.
  std::uint64_t still = 0;    // How much of the still segment it uses.
  std::uint64_t resting = 0;  // How much of the image a new still segment could take.
  std::uint64_t memory = 0;   // What `end` would be with no still segment, and nothing packed.
};

}  // namespace tocsin
