#pragma once

#include <algorithm>
#include <chrono>

#include "base/time.hpp"

namespace tocsin::protocol {

// How long a receiver may sit on an acknowledgement, hoping to send it along with something else.
// By then a flood has passed, and the ranks that it woke have had the processor.
inline constexpr Duration acknowledgement_delay = 5ms;

// Estimates a link's round trip as TCP does (RFC 6298), without TCP's floor of 200 ms.
class RoundTrip {
 public:
  void add_sample(Duration sample) {
    // A peer that wakes from a pause answers seconds late, which says nothing about the network.
    sample = std::min(sample, 4 * timeout(0));
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / 4;
    mean_ += (sample - mean_) / 8;
  }

  // How long to wait for the acknowledgement of what has been resent `resends` times.
  [[nodiscard]] Duration timeout(unsigned resends) const {
    constexpr Duration slack_min = 1ms;
    constexpr Duration backoff_max = 200ms;
    constexpr Duration timeout_max = 1s;
    const Duration first =
        std::min(mean_ + std::max(4 * deviation_, slack_min) + acknowledgement_delay, timeout_max);
    return std::max(first, std::min(first * (1 << std::min(resends, 8U)), backoff_max));
  }

 private:
  Duration mean_ = 2ms;
  Duration deviation_ = 2ms;
};

}  // namespace tocsin::protocol
