#include "messaging/engine/peer.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::messaging {
namespace {

// A process whose sends all finish at once never waits, so it would not hear that it is throttled.
constexpr std::size_t bytes_between_listening = std::size_t{256} << 10;

transport::Header piece_of(const Frame& offer) {
  return Frame{.kind = FrameKind::piece, .transfer = offer.transfer}.header();
}

}  // namespace

Peer::Peer(ProcessId process, Matcher& matcher, IntrusiveList<Peer>& busy)
    : process_(process), matcher_(matcher), busy_(busy) {}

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
  Frame& envelope = send.envelope_;
  if (envelope.kind == FrameKind::offer || envelope.size > transport::payload_max ||
      throttled_by_peer_) {
    envelope.kind = FrameKind::offer;
    envelope.transfer = next_transfer_;
    if (!link_->send(envelope.header(), {})) return false;
    ++next_transfer_;
    move_to(offered_, send);
    return true;
  }

  if (!link_->send(envelope.header(), send.unsent_)) return false;
  bytes_since_listening_ += sizeof(Message) + envelope.size;
  send.mark_ = link_->mark();
  if (link_->has_left(send.mark_)) {
    finish(send);
  } else {
    move_to(leaving_, send);
    become_busy();
  }
  return true;
}

// Gives the link the next piece of an accepted send. Returns false if it has no room.
bool Peer::stream(Send& send) {
  const std::size_t taken = link_->lend(piece_of(send.envelope_), send.unsent_);
  if (taken == 0) return false;
  send.lent_ = true;
  send.unsent_ = send.unsent_.subspan(taken);
  send.mark_ = link_->mark();
  if (send.unsent_.empty()) move_to(returning_, send);
  return true;
}

bool Peer::flush() {
  bool moved = flush_answers();
  while (!queued_.empty() && post(queued_.front())) moved = true;
  // A receiver that keeps up could hold this process here for a whole message, deaf to a revoke.
  for (int pieces = 0; pieces < 16 && !streaming_.empty() && stream(streaming_.front()); ++pieces) {
    moved = true;
  }
  moved |= finish_departed();
  if (answers_.empty() && queued_.empty() && streaming_.empty() && leaving_.empty() &&
      returning_.empty()) {
    unlink();
  }
  return moved;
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

bool Peer::flush_answers() {
  auto next = answers_.begin();
  while (next != answers_.end() && link_->send(next->header(), {})) ++next;
  const bool any = next != answers_.begin();
  answers_.erase(answers_.begin(), next);
  return any;
}

void Peer::cancel(Send& send) {
  if (std::ranges::any_of(queued_, [&](const Send& queued) { return &queued == &send; })) {
    finish(send, {.cancelled = true});
  } else if (find_offered(send.envelope_.transfer) == &send) {
    Frame retraction = send.envelope_;
    retraction.kind = FrameKind::retract;
    answer(retraction);
    flush();
  }
}

void Peer::abandon(Send& send) {
  if (send.lent_) link_->recall(piece_of(send.envelope_));
  send.unlink();
  send.peer_ = nullptr;
}

void Peer::accept(Receive& receive, const Frame& offer) {
  receive.match(offer);
  answer({.kind = FrameKind::accept, .transfer = offer.transfer, .size = receive.buffer_.size()});
  if (receive.buffer_.empty()) {
    receive.finish();
  } else {
    landing_.push_back(receive);
  }
}

void Peer::release() {
  if (std::exchange(throttling_peer_, false)) answer({.kind = FrameKind::release});
}

void Peer::fail(const Status& why, std::optional<GroupKey> group) {
  for (IntrusiveList<Send>* stage : {&queued_, &leaving_, &offered_, &streaming_, &returning_}) {
    for (auto next = stage->begin(); next != stage->end();) {
      Send& send = *next++;
      if (group && send.envelope_.group != group) continue;
      // Without a group the peer is dead, and the link is about to be closed.
      if (group && send.lent_) link_->recall(piece_of(send.envelope_));
      finish(send, why);
    }
  }
  for (auto next = landing_.begin(); next != landing_.end();) {
    Receive& receive = *next++;
    if (!group || receive.context_->key() == group) receive.fail(why);
  }
}

bool Peer::on_frame(const transport::Header& header, ByteView payload) {
  const Frame frame = Frame::from(header);
  if (static_cast<std::size_t>(frame.lane) >= lane_count) return false;
  if (payload.size() != (frame.kind == FrameKind::whole ? frame.size : 0)) return false;
  switch (frame.kind) {
    case FrameKind::whole:
    case FrameKind::offer:
      on_message(frame, payload);
      return true;
    case FrameKind::accept:
      return on_accepted(frame);
    case FrameKind::retract:
      if (matcher_.retract(process_, frame)) {
        answer({.kind = FrameKind::retracted, .transfer = frame.transfer});
      }
      return true;
    case FrameKind::retracted:
      if (Send* send = find_offered(frame.transfer)) finish(*send, {.cancelled = true});
      return true;
    case FrameKind::throttle:
    case FrameKind::release:
      throttled_by_peer_ = frame.kind == FrameKind::throttle;
      return true;
    case FrameKind::piece:  // Pieces are lent, so they come to `landing`.
      break;
  }
  return false;
}

void Peer::on_message(const Frame& envelope, ByteView payload) {
  const bool whole = envelope.kind == FrameKind::whole;
  if (Receive* receive = matcher_.match_or_keep(process_, envelope, payload)) {
    return whole ? receive->take_whole(envelope, payload) : accept(*receive, envelope);
  }
  if (whole && !throttling_peer_ && matcher_.exceeds_budget()) {
    throttling_peer_ = true;
    answer({.kind = FrameKind::throttle});
  }
}

bool Peer::on_accepted(const Frame& acceptance) {
  Send* send = find_offered(acceptance.transfer);
  if (send == nullptr) return true;
  if (acceptance.size > send->unsent_.size()) return false;
  if (acceptance.size == 0) {
    finish(*send);
  } else {
    send->unsent_ = send->unsent_.first(acceptance.size);
    move_to(streaming_, *send);
    become_busy();
  }
  return true;
}

std::byte* Peer::landing(const transport::Header& header, std::size_t size) {
  Receive* receive = find_landing(header);
  if (receive == nullptr || size > receive->room().size()) return nullptr;
  return receive->room().data();
}

bool Peer::on_landed(const transport::Header& header, std::size_t size) {
  Receive* receive = find_landing(header);
  if (receive == nullptr) return true;
  if (size > receive->room().size()) return false;
  receive->landed_ += size;
  if (receive->room().empty()) receive->finish();
  return true;
}

// Both searches nearly always end at the first item, since transfers mostly go in order.
Send* Peer::find_offered(std::uint32_t transfer) {
  for (Send& send : offered_) {
    if (send.envelope_.transfer == transfer) return &send;
  }
  return nullptr;
}

Receive* Peer::find_landing(const transport::Header& piece) {
  const std::uint32_t transfer = Frame::from(piece).transfer;
  for (Receive& receive : landing_) {
    if (receive.transfer_ == transfer) return &receive;
  }
  return nullptr;
}

void Peer::answer(const Frame& frame) {
  answers_.push_back(frame);
  become_busy();
}

void Peer::become_busy() {
  if (!is_linked()) busy_.push_back(*this);
}

void Peer::move_to(IntrusiveList<Send>& stage, Send& send) {
  send.unlink();
  stage.push_back(send);
}

void Peer::finish(Send& send, const Status& status) {
  send.unlink();
  send.peer_ = nullptr;
  send.complete(status);
}

}  // namespace tocsin::messaging
