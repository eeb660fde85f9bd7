#include "messaging/engine/peer.hpp"

namespace tocsin::messaging {

Peer::Peer(ProcessId process, Matcher& matcher, IntrusiveList<Peer>& busy)
    : process_(process), matcher_(matcher), busy_(busy) {}

bool Peer::flush() {
  bool moved = flush_answers();
  moved |= fetch();
  while (!queued_.empty() && post(queued_.front())) moved = true;
  // A receiver that keeps up could hold this process here for a whole message, deaf to a revoke.
  for (int pieces = 0; pieces < 16 && !streaming_.empty() && stream(streaming_.front()); ++pieces) {
    moved = true;
  }
  moved |= finish_departed();
  moved |= hover();
  if (answers_.empty() && queued_.empty() && streaming_.empty() && leaving_.empty() &&
      returning_.empty() && hovering_.empty() && fetching_.empty()) {
    unlink();
  }
  return moved;
}

bool Peer::flush_answers() {
  auto next = answers_.begin();
  while (next != answers_.end() && link_->send(next->header(), {})) ++next;
  const bool any = next != answers_.begin();
  answers_.erase(answers_.begin(), next);
  return any;
}

void Peer::fail(const Status& why, std::optional<GroupKey> group) {
  for (IntrusiveList<Send>* stage :
       {&queued_, &leaving_, &hovering_, &offered_, &streaming_, &returning_}) {
    for (auto next = stage->begin(); next != stage->end();) {
      Send& send = *next++;
      if (group && send.envelope_.group != group) continue;
      // Without a group the peer is dead, and the link is about to be closed.
      if (group) recall(send);
      finish(send, why);
    }
  }
  for (IntrusiveList<Receive>* stage : {&fetching_, &landing_}) {
    for (auto next = stage->begin(); next != stage->end();) {
      Receive& receive = *next++;
      if (!group || receive.context_->key() == group) receive.fail(why);
    }
  }
}

bool Peer::on_frame(const transport::Header& header, ByteView payload) {
  const Frame frame = Frame::from(header);
  if (static_cast<std::size_t>(frame.lane) >= lane_count) return false;
  const bool has_bytes = frame.kind == FrameKind::whole || frame.kind == FrameKind::body;
  if (payload.size() != (has_bytes ? frame.size : 0)) return false;
  switch (frame.kind) {
    case FrameKind::whole:
    case FrameKind::offer:
      on_message(frame, payload);
      return true;
    case FrameKind::body:
      return on_body(frame.transfer, payload);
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

void Peer::answer(const Frame& frame) {
  answers_.push_back(frame);
  become_busy();
}

void Peer::become_busy() {
  if (!is_linked()) busy_.push_back(*this);
}

}  // namespace tocsin::messaging
