#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace tocsin {

// Notices a TCP connection that delivers its queued bytes at a trickle, although the receiver has
// room for them. Heavy loss does that, and with BBR it can go on for a minute after the loss has
// ended, because BBR mistakes the loss for a rate limit.
class TrickleDetector {
 public:
  // Call it about once a second or more often while the socket has unacknowledged bytes. Returns
  // true at most once a second, and has then also made BBR measure the path afresh.
  bool check(int socket, Instant now);

 private:
  Instant sampled_at_ = Instant::min();
  std::uint64_t acknowledged_ = 0;
  std::uint64_t window_limited_us_ = 0;
  std::uint64_t queued_ = 0;
};

}  // namespace tocsin
