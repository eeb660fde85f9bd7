#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace tocsin::protocol {

// How the full-sized segments fared that this node sent in one TCP test. Those that were sent again
// count too, and one that only came late is not lost.
struct SegmentCount {
  Duration age{};  // Since the first was sent.
  std::uint32_t sent = 0;
  std::uint32_t lost = 0;
};

}  // namespace tocsin::protocol
