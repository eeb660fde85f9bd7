#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "base/wire.hpp"
#include "protocol/counters.hpp"
#include "protocol/links/message_queue.hpp"
#include "protocol/links/packet.hpp"
#include "protocol/links/replay_window.hpp"
#include "protocol/links/round_trip.hpp"

namespace tocsin::protocol {

// A message too long for one datagram always goes `ordered`.
enum class DeliveryMode : std::uint8_t {
  unreliable,  // At most once.
  unordered,   // Exactly once, ahead of the ordered ones. Batched if the link is busy.
  ordered,     // Exactly once, in order.
};

// The messages that one datagram completed.
struct ReceivedMessages {
  // The highest view that the sender has sent, not this datagram's: an old datagram may fill a gap
  // and so release newer messages.
  std::uint32_t view = 0;
  std::vector<Bytes> messages;
  bool after_gap = false;  // The datagram before this one has not arrived.
};

// One end of a reliable link between two agents, over datagrams that may be lost, duplicated or
// reordered. It uses selective repeat, and measures the round trip by echoed timestamps like TCP
// (RFC 7323). Unlike TCP it has no congestion window, delivers unordered messages across a gap, and
// needs no handshake: a node id is never used again, so both ends start from zero.
//
// Unreliable messages are repeated by their senders' timers, and most often when answers are late.
// On a congested link they are therefore paced: they wait, and then share a datagram.
class ControlLink {
 public:
  explicit ControlLink(const RoundTripEstimator& guess) : round_trip_(guess) {}

  void send(DeliveryMode delivery, const Bytes& message);
  // The content of the next datagram to send, if one is due. The timeout of a segment that holds
  // only unordered messages is doubled `notice_backoff` times.
  [[nodiscard]] std::optional<Traffic> take_traffic(Instant now, unsigned notice_backoff,
                                                    Counters& counters);
  // Makes unreliable messages wait until then, unless a datagram leaves for another reason.
  void pace_until(Instant time) { paced_until_ = time; }
  // Empty if `traffic` has been seen before.
  [[nodiscard]] std::optional<ReceivedMessages> receive(Instant now, Traffic traffic);

  // Instant::max() when the link is idle.
  [[nodiscard]] Instant next_deadline() const;
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] bool has_stream_backlog() const { return !stream_.empty(); }
  // When the oldest unacknowledged segment was first sent, or Instant::max().
  [[nodiscard]] Instant waiting_since() const;
  [[nodiscard]] std::size_t unordered_backlog() const { return unordered_.size(); }
  [[nodiscard]] const RoundTripEstimator& round_trip() const { return round_trip_; }

 private:
  struct InFlight {
    Segment segment;
    std::size_t notices = 0;  // The number of unordered messages in it.
    Instant first_sent;
    Instant resend_at;
    unsigned timeouts = 0;
  };
  struct PeerClock {
    std::uint32_t reading = 0;
    Instant arrival;
  };

  [[nodiscard]] bool may_send_unordered() const;
  [[nodiscard]] bool is_unordered_due() const;
  [[nodiscard]] bool may_send_stream() const;
  [[nodiscard]] std::uint64_t window_used() const;
  [[nodiscard]] std::optional<Segment> take_new_segment(std::size_t room);
  void stamp(Instant now, Traffic& traffic);
  void receive_segment(Instant now, Segment& segment, std::vector<Bytes>& messages);

  MessageQueue unreliable_;
  Instant paced_until_ = Instant::min();
  MessageQueue unordered_;
  MessageQueue stream_;
  std::vector<InFlight> in_flight_;  // By sequence.
  std::uint64_t segments_sent_ = 0;
  std::uint64_t stream_end_ = 0;  // Segments from this number on hold no ordered bytes.
  std::uint64_t datagrams_sent_ = 0;
  RoundTripEstimator round_trip_;

  ReplayWindow<64> replays_;
  std::uint32_t peer_view_ = 0;
  SelectiveAck ack_;
  std::map<std::uint64_t, Bytes> stream_after_gap_;
  MessageQueue stream_received_;
  Instant acknowledge_at_ = Instant::max();
  unsigned segments_unacknowledged_ = 0;
  std::optional<PeerClock> peer_clock_;
};

}  // namespace tocsin::protocol
