// How a Send moves through its stages.
#include <algorithm>
#include <utility>

#include "messaging/engine/peer.hpp"

namespace tocsin::messaging {
namespace {

// A process whose sends all finish at once never waits, so it would not hear that it is throttled.
constexpr std::size_t bytes_between_listening = std::size_t{256} << 10;

// Some tens of microseconds, if the process has nothing else to do.
constexpr int hovering_rounds_max = 500;

// Above this, the system call that saves a copy costs less than that copy.
constexpr std::size_t worth_showing(SendMode mode) {
  if (mode == SendMode::fresh) return transport::payload_max;
  return mode == SendMode::one_of_many ? 12 << 10 : 24 << 10;
}

transport::Header piece_of(const Frame& offer) {
  return Frame{.kind = FrameKind::piece, .transfer = offer.transfer}.header();
}

}  // namespace

void Peer::send(Send& send) {
  send.peer_ = this;
  if (!queued_.empty() || !post(send)) {
    queued_.push_back(send);
    become_busy();
  }
  if (bytes_since_listening_ >= bytes_between_listening) {
    bytes_since_listening_ = 0;
    link_->receive();
  }
}

// Gives the link the envelope of a send. Returns false if it has no room.
bool Peer::post(Send& send) {
  const std::size_t size = send.envelope_.size;
  if (send.mode_ == SendMode::synchronous || size > transport::payload_max || throttled_by_peer_) {
    const bool overlaps = send.mode_ == SendMode::piecemeal && link_->is_prompt();
    if (size > 0 && !overlaps && show(send)) send.ready_part(size);
    return offer(send, offered_);
  }
  if (size > worth_showing(send.mode_) && link_->is_prompt() && show(send)) {
    if (hovering_.empty()) rounds_hovered_ = 0;
    become_busy();
    return offer(send, hovering_);
  }
  send.envelope_.kind = FrameKind::whole;
  return send_whole(send, send.envelope_);
}

bool Peer::show(Send& send) {
  send.envelope_.shown =
      static_cast<std::uint8_t>(link_->show(next_transfer_, send.unsent_.data()));
  return send.envelope_.shown != 0;
}

bool Peer::offer(Send& send, IntrusiveList<Send>& stage) {
  send.envelope_.kind = FrameKind::offer;
  send.envelope_.transfer = next_transfer_;
  if (!link_->send(send.envelope_.header(), {})) {
    withdraw(send);
    return false;
  }
  ++next_transfer_;
  move_to(stage, send);
  return true;
}

bool Peer::send_whole(Send& send, const Frame& frame) {
  if (!link_->send(frame.header(), send.unsent_)) return false;
  bytes_since_listening_ += sizeof(Message) + frame.size;
  send.mark_ = link_->mark();
  if (link_->has_left(send.mark_)) {
    finish(send);
  } else {
    move_to(leaving_, send);
    become_busy();
  }
  return true;
}

// Waiting counts as moving, so that the process does not sleep before it has given up.
bool Peer::hover() {
  if (hovering_.empty()) return false;
  if (rounds_hovered_ < hovering_rounds_max) {
    ++rounds_hovered_;
    return true;
  }
  Send& send = hovering_.front();
  if (throttled_by_peer_) {
    move_to(offered_, send);
    return true;
  }
  Frame body = send.envelope_;
  body.kind = FrameKind::body;
  return send_whole(send, body);
}

bool Peer::on_accepted(const Frame& acceptance) {
  Send* send = find_offered(acceptance.transfer);
  if (send == nullptr) return true;
  if (acceptance.size > send->unsent_.size()) return false;
  rounds_hovered_ = 0;
  if (acceptance.size == 0) {
    finish(*send);
  } else {
    send->unsent_ = send->unsent_.first(acceptance.size);
    move_to(streaming_, *send);
    become_busy();
  }
  return true;
}

// Gives the link the next piece of an accepted send. Returns false if it has no room.
bool Peer::stream(Send& send) {
  const ByteView ready = send.ready_part(link_->is_prompt() ? 16 << 10 : 128 << 10);
  const std::size_t taken = link_->lend(piece_of(send.envelope_), ready);
  if (taken == 0) return false;
  send.sent_ += taken;
  send.unsent_ = send.unsent_.subspan(taken);
  send.mark_ = link_->mark();
  if (send.unsent_.empty()) move_to(returning_, send);
  return true;
}

bool Peer::finish_departed() {
  bool any = false;
  for (; !leaving_.empty() && link_->has_left(leaving_.front().mark_); any = true) {
    finish(leaving_.front());
  }
  for (; !returning_.empty() && link_->has_returned(returning_.front().mark_); any = true) {
    finish(returning_.front());
  }
  return any;
}

void Peer::cancel(Send& send) {
  if (std::ranges::any_of(queued_, [&](const Send& queued) { return &queued == &send; })) {
    finish(send, {.cancelled = true});
  } else if (find_offered(send.envelope_.transfer) == &send) {
    move_to(offered_, send);  // A body would cross with the answer.
    Frame retraction = send.envelope_;
    retraction.kind = FrameKind::retract;
    answer(retraction);
    flush();
  }
}

void Peer::abandon(Send& send) {
  recall(send);
  withdraw(send);
  send.unlink();
  send.peer_ = nullptr;
}

// The search nearly always ends at the first item, since transfers mostly go in order.
Send* Peer::find_offered(std::uint32_t transfer) {
  for (IntrusiveList<Send>* stage : {&hovering_, &offered_}) {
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

void Peer::withdraw(Send& send) {
  if (std::exchange(send.envelope_.shown, 0) != 0) link_->withdraw(send.envelope_.transfer);
}

void Peer::finish(Send& send, const Status& status) {
  withdraw(send);
  send.unlink();
  send.peer_ = nullptr;
  send.complete(status);
}

void Peer::recall(Send& send) {
  if (send.sent_ > 0) link_->recall(piece_of(send.envelope_));
}

}  // namespace tocsin::messaging
