#pragma once

#include <cstdint>

namespace tocsin {

// What a process has found in saving itself, from which its agent plans the next checkpoint. The
// terms are those of snapshot/image/format.hpp.
struct ImageTally {
  std::uint64_t end = 0;      // Of the image, in its file.
  std::uint64_t still = 0;    // How much of the still segment it uses.
  std::uint64_t resting = 0;  // How much of the image a new still segment could take.
  std::uint64_t rested = 0;   // The part of `resting` that one could have taken this time already.
  std::uint64_t memory = 0;   // What `end` would be with no still segment, and nothing packed.
  // The memory that a restore fills. Files that go back to a disk are no part of it.
  std::uint64_t resident = 0;
  std::uint64_t unshared = 0;  // The part of `resident` that no other process has mapped.

  // The next image has the same history as one that was not kept.
  [[nodiscard]] ImageTally if_discarded() const {
    ImageTally tally = *this;
    tally.resting = rested;
    return tally;
  }
};

}  // namespace tocsin
