#pragma once

#include <cstdint>

namespace flood {

// One to one, and each bit of the input changes about half of the output.
[[nodiscard]] constexpr std::uint64_t scramble(std::uint64_t value) {
  for (int round = 0; round < 3; ++round) value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
  return value ^ value >> 32;
}

}  // namespace flood
