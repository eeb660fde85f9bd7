// The stamps of a protected job's checkpoints. Every host computes them alike, with no message.
#pragma once

#include <cstdint>

#include "base/ids.hpp"

namespace tocsin::agent {

// The label is the number that users see. After a rollback it counts on from the restored one's, so
// the generation goes above it, and no stamp is used twice.
[[nodiscard]] constexpr std::uint64_t stamp_of(Generation generation, std::uint32_t label) {
  return std::uint64_t{generation} << 32 | label;
}

// Label 0 stands for the start of the program.
[[nodiscard]] constexpr std::uint32_t label_of(std::uint64_t stamp) {
  return static_cast<std::uint32_t>(stamp);
}

}  // namespace tocsin::agent
