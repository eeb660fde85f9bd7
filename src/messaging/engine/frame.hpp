// What two engines say to each other.
//
// A short message goes whole, at once. Any other is offered, and its bytes move only when a receive
// has matched it: within a node the receiver fetches them, and otherwise it asks for them. Either
// way the envelopes of all messages go in the order of their sends.
#pragma once

#include <bit>
#include <cstdint>

#include "base/ids.hpp"
#include "messaging/engine/address.hpp"
#include "transport/link.hpp"

namespace tocsin::messaging {

enum class FrameKind : std::uint16_t {
  whole,    // An envelope, with the message as payload.
  offer,    // An envelope and `transfer`.
  accept,   // Asks for the first `size` bytes of `transfer`: none, if it has fetched them.
  body,     // All the bytes of `transfer`, unasked. That offer now counts as a whole message.
  piece,    // The next bytes of `transfer`.
  retract,  // Asks for the offer of `transfer` back. The answer is `retracted`, or was `accept`.
  retracted,
  throttle,  // Too much is waiting for its receive here: offer every message from now on.
  release,   // The end of that.
};

struct Frame {
  FrameKind kind = FrameKind::whole;
  Lane lane = Lane::point_to_point;
  std::uint8_t shown = 0;      // Of an offer: whether the receiver may fetch the bytes.
  std::uint32_t transfer = 0;  // Numbered by the sender of the message, for each peer.
  GroupKey group;
  std::int32_t source = 0;
  std::int32_t tag = 0;
  std::uint64_t size = 0;

  [[nodiscard]] static Frame from(const transport::Header& header) {
    return std::bit_cast<Frame>(header);
  }
  [[nodiscard]] transport::Header header() const { return std::bit_cast<transport::Header>(*this); }
};

}  // namespace tocsin::messaging
