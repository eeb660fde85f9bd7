#include "messaging/engine/peer.hpp"

namespace tocsin::messaging {

Peer::Peer(ProcessId process, Matcher& matcher, IntrusiveList<Peer>& busy)
    : process_(process), matcher_(matcher), busy_(busy) {}

bool Peer::flush() {
  bool moved = flush_control_frames();
  moved |= get_exposed();
  while (!queued_.empty() && post(queued_.front())) moved = true;
  // Bounded, because a fast receiver could keep this loop going for a whole message, and so delay a
  // revoke.
  for (int count = 0; count < 16 && !streaming_.empty() && stream(streaming_.front()); ++count) {
    moved = true;
  }
  moved |= complete_transmitted();
  moved |= fall_back_to_eager();
  if (control_frames_.empty() && queued_.empty() && streaming_.empty() &&
      awaiting_transmit_.empty() && awaiting_release_.empty() && awaiting_get_.empty() &&
      getting_.empty()) {
    unlink();
  }
  return moved;
}

bool Peer::flush_control_frames() {
  auto next = control_frames_.begin();
  while (next != control_frames_.end() && link_->send(next->header(), {})) ++next;
  const bool any = next != control_frames_.begin();
  control_frames_.erase(control_frames_.begin(), next);
  return any;
}

void Peer::fail(const Status& why, std::optional<ContextId> group) {
  for (IntrusiveList<Send>* stage : {&queued_, &awaiting_transmit_, &awaiting_get_, &awaiting_cts_,
                                     &streaming_, &awaiting_release_}) {
    for (auto next = stage->begin(); next != stage->end();) {
      Send& send = *next++;
      if (group && send.envelope_.group != group) continue;
      // Without a context id the peer is dead, and the link is about to be closed.
      if (group) reclaim_buffer(send);
      finish(send, why);
    }
  }
  for (IntrusiveList<Receive>* stage : {&getting_, &awaiting_rdma_, &awaiting_data_}) {
    for (auto next = stage->begin(); next != stage->end();) {
      Receive& receive = *next++;
      if (group && receive.context_->context_id() != group) continue;
      if (stage == &awaiting_rdma_) cancel_get(receive);
      receive.fail(why);
    }
  }
}

bool Peer::on_frame(const transport::FrameHeader& header, ByteView payload) {
  const Frame frame = Frame::from(header);
  if (static_cast<std::size_t>(frame.match_class) >= match_class_count) return false;
  const bool has_bytes = frame.kind == FrameKind::eager || frame.kind == FrameKind::eager_fallback;
  if (payload.size() != (has_bytes ? frame.size : 0)) return false;
  switch (frame.kind) {
    case FrameKind::eager:
    case FrameKind::rts:
      on_message(frame, payload);
      return true;
    case FrameKind::eager_fallback:
      return on_eager_fallback(frame.transfer, payload);
    case FrameKind::cts:
      return on_cts(frame);
    case FrameKind::cancel_rts:
      if (matcher_.cancel_rts(process_, frame)) {
        link_->cancel_get(frame.transfer);
        send_control(Frame{.kind = FrameKind::rts_cancelled, .transfer = frame.transfer});
      }
      return true;
    case FrameKind::rts_cancelled:
      if (Send* send = find_awaiting_cts(frame.transfer)) finish(*send, {.cancelled = true});
      return true;
    case FrameKind::throttle:
    case FrameKind::unthrottle:
      throttled_by_peer_ = frame.kind == FrameKind::throttle;
      return true;
    case FrameKind::data:  // Sent zero-copy, so these arrive through `payload_destination`.
      break;
  }
  return false;
}

void Peer::send_control(const Frame& frame) {
  control_frames_.push_back(frame);
  become_busy();
}

void Peer::become_busy() {
  if (!is_linked()) busy_.push_back(*this);
}

}  // namespace tocsin::messaging
