// The point-to-point protocol between two engines. Envelopes travel in the order of their sends,
// which gives MPI's non-overtaking rule.
//
// It is the usual pair of protocols. A short message is sent eagerly, with its envelope. Any other
// uses a rendezvous: the sender sends a request to send (RTS), and the data moves only once a
// receive has matched it. If it can, the receiver copies the data itself (a "get", by
// cross-memory attach or RDMA); otherwise it asks for the data with a clear to send (CTS).
// `Peer::post` chooses.
//
// There are two additions: a medium message whose get is slow to come falls back to eager, and flow
// control is by throttle frames in place of credits.
#pragma once

#include <bit>
#include <cstdint>

#include "base/ids.hpp"
#include "messaging/engine/match_key.hpp"
#include "transport/link.hpp"

namespace tocsin::messaging {

enum class FrameKind : std::uint8_t {
  eager,           // An envelope, with the message as payload.
  rts,             // An envelope and `transfer`.
  cts,             // Asks for the first `size` bytes of `transfer`; 0 after a get.
  eager_fallback,  // All the bytes of `transfer`, whose RTS now counts as an eager message.
  data,            // The next bytes of `transfer`.
  cancel_rts,      // Cancels the RTS of `transfer`. Ignored if a receive has matched it.
  rts_cancelled,
  throttle,    // The unexpected queue is over its budget: use rendezvous for every message.
  unthrottle,  // Eager sends are allowed again.
};

struct Frame {
  FrameKind kind : 4 = FrameKind::eager;
  MatchClass match_class : 3 = MatchClass::point_to_point;
  bool exposed : 1 = false;  // In an RTS: whether the receiver may copy the data itself.
  std::uint32_t signature : signature_bits = 0;
  std::uint32_t transfer = 0;  // Numbered by the sender of the message, for each peer.
  ContextId group;
  std::int32_t source = 0;
  std::int32_t tag = 0;
  std::uint64_t size = 0;

  [[nodiscard]] static Frame from(const transport::FrameHeader& header) {
    return std::bit_cast<Frame>(header);
  }
  [[nodiscard]] transport::FrameHeader header() const {
    return std::bit_cast<transport::FrameHeader>(*this);
  }
};

}  // namespace tocsin::messaging
