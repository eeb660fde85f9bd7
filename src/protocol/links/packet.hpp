// The wire format of a control datagram: one ControlPacket, followed by the Authenticator's tag.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"
#include "protocol/effects.hpp"
#include "protocol/membership/messages.hpp"
#include "protocol/paths/messages.hpp"

namespace tocsin::protocol {

// The first byte of every datagram. Raise it whenever any message changes.
inline constexpr std::uint8_t wire_version = 15;

// With IPv6 and UDP this is 1,280 bytes, which every IPv6 path must carry, and so tunnels do.
inline constexpr std::size_t datagram_size_max = 1232;
// What remains after the tag and the longest possible header.
inline constexpr std::size_t packet_payload_max = datagram_size_max - 84;
inline constexpr std::size_t segment_overhead = 16;
// A longer message must be fragmented, which only the ordered stream can do.
inline constexpr std::size_t unfragmented_size_max = packet_payload_max - segment_overhead - 2;
inline constexpr std::size_t message_size_max = 1 << 24;

// The unit that is numbered, acknowledged and resent.
struct Segment {
  std::uint64_t sequence = 0;
  Bytes unordered;  // Whole messages, delivered even if an earlier segment is missing.
  Bytes stream;     // The next bytes of the ordered stream.

  [[nodiscard]] std::size_t size() const {
    return segment_overhead + unordered.size() + stream.size();
  }
  static auto fields(auto& self) { return std::tie(self.sequence, self.unordered, self.stream); }
};

// Which segments have arrived.
struct SelectiveAck {
  static constexpr std::uint64_t window = 64;

  std::uint64_t next = 0;    // All before this one.
  std::uint64_t beyond = 0;  // Bit i stands for segment `next + i`.

  [[nodiscard]] bool covers(std::uint64_t sequence) const {
    return sequence < next || (sequence - next < window && (beyond >> (sequence - next) & 1) != 0);
  }
  static auto fields(auto& self) { return std::tie(self.next, self.beyond); }
};

struct Traffic {
  std::uint32_t view = 0;    // The sender's.
  std::uint64_t number = 0;  // Counts this link's datagrams from 1, to detect replays.
  std::uint32_t clock = 0;   // The sender's, in microseconds.
  // The last `clock` received, plus the time since. Its age on arrival is one round trip.
  std::optional<std::uint32_t> echo;
  SelectiveAck ack;
  Bytes unreliable;  // Whole messages.
  std::vector<Segment> segments;
  bool wants_detour = false;            // The sender gets no direct datagrams from the receiver.
  std::optional<NodeId> hears_through;  // The relay that has lately passed some on.

  static auto fields(auto& self) {
    return std::tie(self.view, self.number, self.clock, self.echo, self.ack, self.unreliable,
                    self.segments, self.wants_detour, self.hears_through);
  }
};

// Tells the receiver that it has been evicted. That is final, so a replay can do no harm.
struct Fence {
  EvictionCause cause = EvictionCause::silent;

  static auto fields(auto& self) { return std::tie(self.cause); }
};

struct ControlPacket {
  std::uint8_t version = wire_version;
  NodeId from{};
  NodeId to{};
  // A ProxyLeave is final, like a Fence, so it needs no replay protection either.
  std::variant<Traffic, Fence, paxos::ProxyLeave, LossProbe> body;
  // Set on a copy that takes a detour: the node that passes it on to `to`, or `from` itself if it
  // is only sent from another port.
  std::optional<NodeId> relay;

  static auto fields(auto& self) {
    return std::tie(self.version, self.from, self.to, self.body, self.relay);
  }
};

}  // namespace tocsin::protocol
