#include "protocol/links/control_link.hpp"

#include <algorithm>
#include <chrono>
#include <span>
#include <utility>

#include "base/error.hpp"

namespace tocsin::protocol {
namespace {

// The stream gets only part of the window, so that a long message never makes a notice wait.
constexpr std::uint64_t stream_window = SelectiveAck::window / 2;
// While this many notices are unacknowledged, further ones wait to be piggybacked, much as in
// Nagle's algorithm. So a death notice and the revokes that follow it are never delayed, while a
// storm takes one datagram per round trip: the slower the network or the peer, the fewer and fuller
// the datagrams.
constexpr std::size_t notices_in_flight_max = 4;
// A long message is acknowledged well before its sender runs out of window.
constexpr unsigned segments_unacknowledged_max = stream_window / 4;
// Over longer than this, the drift between two clocks would show in the round trip.
constexpr Duration echo_age_max = 1s;

// Wraps every 71 minutes; only differences are used.
std::uint32_t microseconds_in(Duration duration) {
  return static_cast<std::uint32_t>(duration / 1us);
}

}  // namespace

void ControlLink::send(DeliveryMode delivery, const Bytes& message) {
  TOCSIN_ASSERT(message.size() <= message_size_max);
  if (delivery == DeliveryMode::ordered || message.size() > unfragmented_size_max) {
    stream_.push(message);
  } else if (delivery == DeliveryMode::unordered) {
    unordered_.push(message);
  } else {
    unreliable_.push(message);
  }
}

std::optional<Traffic> ControlLink::take_traffic(Instant now, unsigned notice_backoff,
                                                 Counters& counters) {
  if (next_deadline() > now) return std::nullopt;

  Traffic traffic;
  traffic.unreliable = unreliable_.take_whole_messages(packet_payload_max);
  paced_until_ = Instant::min();
  std::size_t room = packet_payload_max - traffic.unreliable.size();

  // A resend includes all later segments that fit, and restarts their timers together. With
  // independent timers, a peer that is only slow would be sent more and more datagrams.
  const auto overdue = std::ranges::find_if(
      in_flight_, [now](const InFlight& flight) { return flight.resend_at <= now; });
  const unsigned timeouts = overdue == in_flight_.end() ? 0 : overdue->timeouts + 1;
  const auto resend_time = [&](const Segment& segment) {
    return now +
           round_trip_.timeout(timeouts + (segment.sequence < stream_end_ ? 0 : notice_backoff));
  };
  for (InFlight& flight : std::span(overdue, in_flight_.end())) {
    if (flight.segment.size() > room) continue;
    flight.timeouts = timeouts;
    flight.resend_at = resend_time(flight.segment);
    room -= flight.segment.size();
    traffic.segments.push_back(flight.segment);
    ++counters.resends;
  }
  if (auto segment = take_new_segment(room)) {
    if (!segment->unordered.empty()) ++counters.notice_datagrams;
    if (!segment->stream.empty()) {
      // Ordered bytes cannot be delivered across a gap, even one left by a segment of notices, so
      // the earlier segments lose their longer timeouts.
      stream_end_ = segments_sent_;
      for (InFlight& flight : in_flight_) {
        flight.resend_at = std::min(flight.resend_at, now + round_trip_.timeout(flight.timeouts));
      }
    }
    traffic.segments.push_back(*segment);
    in_flight_.push_back(
        {*segment, MessageQueue::count(segment->unordered), now, resend_time(*segment), timeouts});
  }

  if (traffic.unreliable.empty() && traffic.segments.empty()) ++counters.acknowledgements;
  stamp(now, traffic);
  return traffic;
}

std::optional<Segment> ControlLink::take_new_segment(std::size_t room) {
  if (room <= segment_overhead) return std::nullopt;
  Segment segment{.sequence = segments_sent_};
  room -= segment_overhead;
  if (may_send_unordered()) segment.unordered = unordered_.take_whole_messages(room);
  if (may_send_stream()) segment.stream = stream_.take_bytes(room - segment.unordered.size());
  if (segment.size() == segment_overhead) return std::nullopt;
  ++segments_sent_;
  return segment;
}

void ControlLink::stamp(Instant now, Traffic& traffic) {
  traffic.number = ++datagrams_sent_;
  traffic.clock = microseconds_in(now.time_since_epoch());
  if (peer_clock_ && now - peer_clock_->arrival < echo_age_max) {
    traffic.echo = peer_clock_->reading + microseconds_in(now - peer_clock_->arrival);
  }
  peer_clock_.reset();
  traffic.ack = ack_;
  acknowledge_at_ = Instant::max();
  segments_unacknowledged_ = 0;
}

std::optional<ReceivedMessages> ControlLink::receive(Instant now, Traffic traffic) {
  const bool after_gap = replays_.would_skip(traffic.number);
  if (!replays_.admit(traffic.number)) return std::nullopt;

  peer_clock_ = {traffic.clock, now};
  if (traffic.echo) {
    const auto age =
        static_cast<std::int32_t>(microseconds_in(now.time_since_epoch()) - *traffic.echo);
    round_trip_.add_sample(std::chrono::microseconds(std::max(age, 0)));
  }
  std::erase_if(in_flight_, [&](const InFlight& flight) {
    return traffic.ack.covers(flight.segment.sequence);
  });

  peer_view_ = std::max(peer_view_, traffic.view);
  ReceivedMessages received{.view = peer_view_, .after_gap = after_gap};
  for (Segment& segment : traffic.segments) receive_segment(now, segment, received.messages);
  // These come last so that a node's leave notice does not fence the notices sent along with it.
  MessageQueue(std::move(traffic.unreliable)).pop_all(received.messages);
  return received;
}

void ControlLink::receive_segment(Instant now, Segment& segment, std::vector<Bytes>& messages) {
  // A duplicate is acknowledged too: it means that the last acknowledgement was lost.
  const bool urgent = ++segments_unacknowledged_ >= segments_unacknowledged_max;
  acknowledge_at_ = std::min(acknowledge_at_, urgent ? now : now + acknowledgement_delay);
  const std::uint64_t position = segment.sequence - ack_.next;
  if (ack_.covers(segment.sequence) || position >= SelectiveAck::window) return;

  MessageQueue(std::move(segment.unordered)).pop_all(messages);
  if (!segment.stream.empty()) stream_after_gap_[segment.sequence] = std::move(segment.stream);

  ack_.beyond |= std::uint64_t{1} << position;
  for (; (ack_.beyond & 1) != 0; ack_.beyond >>= 1, ++ack_.next) {
    if (auto piece = stream_after_gap_.extract(ack_.next)) {
      stream_received_.append_bytes(piece.mapped());
    }
  }
  stream_received_.pop_all(messages);
}

Instant ControlLink::next_deadline() const {
  if (is_unordered_due() || may_send_stream()) return Instant::min();
  Instant deadline = std::min(acknowledge_at_, unreliable_.empty() ? Instant::max() : paced_until_);
  for (const InFlight& flight : in_flight_) deadline = std::min(deadline, flight.resend_at);
  return deadline;
}

bool ControlLink::is_settled() const {
  return in_flight_.empty() && unordered_.empty() && stream_.empty();
}

Instant ControlLink::waiting_since() const {
  return in_flight_.empty() ? Instant::max() : in_flight_.front().first_sent;
}

bool ControlLink::may_send_unordered() const {
  return !unordered_.empty() && window_used() < SelectiveAck::window;
}

bool ControlLink::is_unordered_due() const {
  if (!may_send_unordered()) return false;
  std::size_t notices = 0;
  for (const InFlight& flight : in_flight_) notices += flight.notices;
  return notices < notices_in_flight_max || unordered_.size() > unfragmented_size_max;
}

bool ControlLink::may_send_stream() const {
  return !stream_.empty() && window_used() < stream_window;
}

std::uint64_t ControlLink::window_used() const {
  return in_flight_.empty() ? 0 : segments_sent_ - in_flight_.front().segment.sequence;
}

}  // namespace tocsin::protocol
