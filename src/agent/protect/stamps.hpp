// The stamps of a protected job's checkpoints. Every host computes them alike, with no message.
#pragma once

#include <cstdint>

#include "base/ids.hpp"

namespace tocsin::agent {

// A stamp is a time of day whose low bits are the label, the number that users see. A run begins
// above the clock and above all that it finds on disk, so a later job's checkpoints and undo
// records come after an earlier one's, even if the two shared no disk. Each generation adds one
// step.
inline constexpr std::uint64_t stamps_per_generation = 1 << 24;

// Label 0 stands for the start of the program.
[[nodiscard]] constexpr std::uint32_t label_of(std::uint64_t stamp) {
  return stamp % stamps_per_generation;
}

// `run` is the first stamp of generation 0.
[[nodiscard]] constexpr std::uint64_t first_stamp_of(std::uint64_t run, std::uint64_t generation) {
  return run + generation * stamps_per_generation;
}
[[nodiscard]] constexpr std::uint64_t run_after(std::uint64_t stamp) {
  return stamp - label_of(stamp) + stamps_per_generation;
}

// Labels count on from that of the restored checkpoint, and wrap so as to leave room for many more.
[[nodiscard]] constexpr std::uint32_t label_to_count_from(std::uint64_t restored) {
  return label_of(restored) % (stamps_per_generation / 2);
}

}  // namespace tocsin::agent
