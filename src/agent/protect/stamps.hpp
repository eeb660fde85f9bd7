// The stamps of a protected job's checkpoints. Every host computes them alike, with no message.
#pragma once

#include <cstdint>

#include "base/ids.hpp"

namespace tocsin::agent {

// The label is the number that users see. It counts on from that of a restored checkpoint. So the
// generation goes above it, and above that the run, which counts the jobs that have resumed from
// one folder. No stamp is then used twice.
[[nodiscard]] constexpr std::uint64_t first_stamp_of(std::uint64_t run, std::uint64_t generation) {
  return (run << 48) + (generation << 32);
}
[[nodiscard]] constexpr std::uint64_t run_of(std::uint64_t stamp) { return stamp >> 48; }

// Label 0 stands for the start of the program.
[[nodiscard]] constexpr std::uint32_t label_of(std::uint64_t stamp) {
  return static_cast<std::uint32_t>(stamp);
}

}  // namespace tocsin::agent
