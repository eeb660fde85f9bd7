#pragma once

#include <algorithm>
#include <array>

#include "base/time.hpp"

namespace tocsin::protocol {

// How long a receiver may delay an acknowledgement in the hope of piggybacking it. By then a flood
// has finished, and the ranks that it woke have had time to run.
inline constexpr Duration acknowledgement_delay = 5ms;

// Estimates a link's round trip by the median of the last few samples. TCP's mean and deviation
// would let one late answer slow the next resends a hundredfold, and here a needless resend costs
// far less than a late one.
class RoundTripEstimator {
 public:
  RoundTripEstimator() { samples_.fill(median_); }

  void add_sample(Duration sample) {
    std::shift_left(samples_.begin(), samples_.end(), 1);
    samples_.back() = sample;
    auto sorted = samples_;
    std::ranges::sort(sorted);
    median_ = sorted[sorted.size() / 2];
    shortest_ = std::min(shortest_, sample);
  }

  // How long a round trip waits in queues, if that shows congestion, and otherwise zero.
  [[nodiscard]] Duration congestion() const {
    // Promise 6 tolerates 200 ms each way, which may begin at any time and must slow nothing down.
    constexpr Duration tolerated = 500ms;
    // Samples that span a pause of this node can be of any length.
    constexpr Duration believed_max = 8s;
    // The median would lag behind a growing queue, and one sample may be a straggler.
    const Duration recent = std::min(samples_.back(), samples_[samples_.size() - 2]);
    if (recent - tolerated < shortest_) return 0s;
    return std::min(recent - shortest_, believed_max);
  }

  [[nodiscard]] Duration median() const { return median_; }
  // How long a datagram takes one way when it meets no queue, or zero if that is not known.
  [[nodiscard]] Duration least_delay() const {
    return shortest_ == Duration::max() ? 0s : shortest_ / 2;
  }

  // How long to wait for the acknowledgement of a segment, backed off `doublings` times.
  [[nodiscard]] Duration timeout(unsigned doublings) const {
    constexpr Duration slack = 1ms;
    constexpr Duration backoff_max = 200ms;
    constexpr Duration timeout_max = 1s;
    const Duration first = std::min(median_ * 3 / 2 + slack + acknowledgement_delay, timeout_max);
    return std::max(first, std::min(first * (1 << std::min(doublings, 8U)), backoff_max));
  }

 private:
  Duration median_ = 2ms;
  Duration shortest_ = Duration::max();
  std::array<Duration, 5> samples_;
};

}  // namespace tocsin::protocol
