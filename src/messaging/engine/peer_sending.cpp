// The sender's side of the eager and rendezvous protocols.
#include <algorithm>
#include <utility>

#include "messaging/engine/peer.hpp"

namespace tocsin::messaging {
namespace {

// A process whose sends all complete at once never waits. It polls the link after this many bytes,
// or it would never see a throttle frame.
constexpr std::size_t bytes_between_polls = std::size_t{256} << 10;

// How many rounds of progress a send waits for a get before it falls back to eager: some tens of
// microseconds, if the process has nothing else to do.
constexpr int rounds_awaiting_get_max = 500;

// A longer message goes by rendezvous. A shorter one is sent eagerly, in one frame.
constexpr std::size_t eager_limit = transport::payload_max;

// Above this size, the system call of a single-copy transfer costs less than the copy it saves.
// But a program has usually just written what it sends, and a get out of the sender's cache takes
// twice as long as the two copies of an eager message (journal/halo-exchange.md).
constexpr std::size_t single_copy_threshold = 12 << 10;

transport::FrameHeader data_header_of(const Frame& rts) {
  return Frame{.kind = FrameKind::data, .transfer = rts.transfer}.header();
}

}  // namespace

// A longer message comes from main memory, where a second copy costs bandwidth that all cores
// share.
bool Peer::suits_streaming(std::size_t size) const {
  constexpr std::size_t streamed_size_max = 2 << 20;
  return size > eager_limit && size <= streamed_size_max && link_->peer_has_own_core();
}

void Peer::send(Send& send) {
  send.peer_ = this;
  if (!queued_.empty() || !post(send)) {
    queued_.push_back(send);
    become_busy();
  }
  poll_if_due();
}

bool Peer::send_at_once(const Frame& envelope, ByteView data) {
  if (!queued_.empty() || throttled_by_peer_ || data.size() > eager_limit ||
      !link_->send_at_once(envelope.header(), data)) {
    return false;
  }
  bytes_since_poll_ += sizeof(UnexpectedMessage) + data.size();
  poll_if_due();
  return true;
}

void Peer::poll_if_due() {
  if (bytes_since_poll_ < bytes_between_polls) return;
  bytes_since_poll_ = 0;
  link_->receive();
}

// Chooses between eager and rendezvous, and sends the first frame. Returns false if the link has no
// room.
bool Peer::post(Send& send) {
  const std::size_t size = send.envelope_.size;
  if (send.mode_ == SendMode::synchronous || size > eager_limit ||
      (throttled_by_peer_ && send.mode_ != SendMode::notice)) {
    const bool overlaps = send.mode_ == SendMode::pipelined
                              ? link_->peer_has_own_core()
                              : send.mode_ == SendMode::blocking && suits_streaming(size);
    if (size > 0 && !overlaps && expose(send)) send.ready_part(size);
    return send_rts(send, awaiting_cts_);
  }
  const bool suits_get = size > single_copy_threshold && link_->peer_has_own_core();
  const bool prefers_get = suits_get && send.mode_ == SendMode::one_of_many;
  send.envelope_.kind = FrameKind::eager;
  if (!prefers_get && send_eager(send, send.envelope_)) return true;
  // A get also spares a message that found no room from waiting for this process's next call.
  if (suits_get && expose(send)) {
    if (awaiting_get_.empty()) rounds_awaiting_get_ = 0;
    become_busy();
    return send_rts(send, awaiting_get_);
  }
  return prefers_get && send_eager(send, send.envelope_);
}

bool Peer::expose(Send& send) {
  send.envelope_.exposed = link_->expose(next_transfer_, send.unsent_);
  return send.envelope_.exposed;
}

bool Peer::send_rts(Send& send, IntrusiveList<Send>& stage) {
  send.envelope_.kind = FrameKind::rts;
  send.envelope_.transfer = next_transfer_;
  if (!link_->send(send.envelope_.header(), {})) {
    invalidate(send);
    return false;
  }
  ++next_transfer_;
  move_to(stage, send);
  return true;
}

bool Peer::send_eager(Send& send, const Frame& frame) {
  if (!link_->send(frame.header(), send.unsent_)) return false;
  bytes_since_poll_ += sizeof(UnexpectedMessage) + frame.size;
  send.send_position_ = link_->send_position();
  if (link_->is_transmitted(send.send_position_)) {
    finish(send);
  } else {
    move_to(awaiting_transmit_, send);
    become_busy();
  }
  return true;
}

// Waiting for a get counts as progress, so that the process does not sleep before it falls back.
bool Peer::fall_back_to_eager() {
  if (awaiting_get_.empty()) return false;
  if (rounds_awaiting_get_ < rounds_awaiting_get_max) {
    ++rounds_awaiting_get_;
    return true;
  }
  Send& send = awaiting_get_.front();
  if (throttled_by_peer_) {
    move_to(awaiting_cts_, send);
    return true;
  }
  Frame fallback = send.envelope_;
  fallback.kind = FrameKind::eager_fallback;
  return send_eager(send, fallback);
}

bool Peer::on_cts(const Frame& cts) {
  Send* send = find_awaiting_cts(cts.transfer);
  if (send == nullptr) return true;
  if (cts.size > send->unsent_.size()) return false;
  rounds_awaiting_get_ = 0;
  if (cts.size == 0) {
    finish(*send);
  } else {
    send->unsent_ = send->unsent_.first(cts.size);
    move_to(streaming_, *send);
    become_busy();
  }
  return true;
}

// Gives the link the next fragment of a send that has its CTS. Returns false if there is no room.
bool Peer::stream(Send& send) {
  const ByteView ready = send.ready_part(link_->peer_has_own_core() ? 16 << 10 : 128 << 10);
  const std::size_t taken = link_->send_zero_copy(data_header_of(send.envelope_), ready);
  if (taken == 0) return false;
  send.sent_ += taken;
  send.unsent_ = send.unsent_.subspan(taken);
  send.send_position_ = link_->send_position();
  if (send.unsent_.empty()) move_to(awaiting_release_, send);
  return true;
}

bool Peer::complete_transmitted() {
  bool any = false;
  for (; !awaiting_transmit_.empty() &&
         link_->is_transmitted(awaiting_transmit_.front().send_position_);
       any = true) {
    finish(awaiting_transmit_.front());
  }
  for (; !awaiting_release_.empty() &&
         link_->is_buffer_released(awaiting_release_.front().send_position_);
       any = true) {
    finish(awaiting_release_.front());
  }
  return any;
}

void Peer::cancel(Send& send) {
  if (std::ranges::any_of(queued_, [&](const Send& queued) { return &queued == &send; })) {
    finish(send, {.cancelled = true});
  } else if (find_awaiting_cts(send.envelope_.transfer) == &send) {
    move_to(awaiting_cts_, send);  // No eager fallback may follow the cancellation.
    Frame cancellation = send.envelope_;
    cancellation.kind = FrameKind::cancel_rts;
    send_control(cancellation);
    flush();
  }
}

void Peer::abandon(Send& send) {
  reclaim_buffer(send);
  invalidate(send);
  finish(send);
}

// The search nearly always ends at the first item, since transfers mostly complete in order.
Send* Peer::find_awaiting_cts(std::uint32_t transfer) {
  for (IntrusiveList<Send>* stage : {&awaiting_get_, &awaiting_cts_}) {
    for (Send& send : *stage) {
      if (send.envelope_.transfer == transfer) return &send;
    }
  }
  return nullptr;
}

void Peer::move_to(IntrusiveList<Send>& stage, Send& send) {
  send.unlink();
  stage.push_back(send);
}

void Peer::invalidate(Send& send) {
  if (send.envelope_.exposed) link_->invalidate(send.envelope_.transfer);
  send.envelope_.exposed = false;
}

void Peer::finish(Send& send, const Status& status) {
  if (!status.ok()) invalidate(send);
  if (send.envelope_.exposed) link_->release(send.envelope_.transfer);
  send.envelope_.exposed = false;
  send.unlink();
  send.peer_ = nullptr;
  send.complete(status);
}

void Peer::reclaim_buffer(Send& send) {
  if (send.sent_ > 0) link_->reclaim_buffer(data_header_of(send.envelope_));
}

}  // namespace tocsin::messaging
