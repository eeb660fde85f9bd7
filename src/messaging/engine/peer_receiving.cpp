// The receiver's side of the eager and rendezvous protocols.
#include <algorithm>
#include <utility>

#include "base/copy_bytes.hpp"
#include "messaging/engine/peer.hpp"

namespace tocsin::messaging {
namespace {

// The most that one get copies. Bounds how long a sender waits to invalidate its buffer, and how
// long the receiver goes without checking for a revoke.
constexpr std::size_t get_max = std::size_t{1} << 20;

}  // namespace

void Peer::on_message(const Frame& envelope, ByteView payload) {
  const bool eager = envelope.kind == FrameKind::eager;
  if (Receive* receive = matcher_.match_or_enqueue(process_, envelope, payload)) {
    return eager ? receive->receive_eager(envelope, payload)
                 : accept_rendezvous(*receive, envelope);
  }
  if (eager) throttle_if_full();
}

void Peer::accept_rendezvous(Receive& receive, const Frame& rts) {
  receive.match(rts);
  if (!rts.exposed) return send_cts(receive);
  if (link_->start_get(receive.transfer_, receive.buffer_)) {
    receive.rdma_peer_ = this;
    return awaiting_rdma_.push_back(receive);
  }
  if (receive.buffer_.empty()) return send_cts(receive);
  getting_.push_back(receive);
  become_busy();
}

void Peer::on_get_ended(std::uint32_t transfer, bool succeeded) {
  Receive& receive = *find_in(awaiting_rdma_, transfer);
  receive.rdma_peer_ = nullptr;
  succeeded ? finish_get(receive) : send_cts(receive);
}

void Peer::cancel_get(Receive& receive) {
  receive.rdma_peer_ = nullptr;
  link_->cancel_get(receive.transfer_);
}

bool Peer::get_exposed() {
  if (getting_.empty()) return false;
  for (std::size_t copied = 0; copied < get_max && !getting_.empty(); flush_control_frames()) {
    Receive& receive = getting_.front();
    const std::span fragment = receive.room().first(std::min(receive.room().size(), get_max));
    const bool streams =
        receive.bytes_received_ == 0 && link_->peer_offers_to_stream(receive.transfer_);
    if (streams || !link_->get_exposed(receive.transfer_, receive.bytes_received_, fragment)) {
      send_cts(receive);
      continue;
    }
    copied += fragment.size();
    receive.bytes_received_ += fragment.size();
    if (receive.room().empty()) finish_get(receive);
  }
  return true;
}

void Peer::finish_get(Receive& receive) {
  send_control(Frame{.kind = FrameKind::cts, .transfer = receive.transfer_});
  receive.finish();
}

void Peer::send_cts(Receive& receive) {
  send_control(
      Frame{.kind = FrameKind::cts, .transfer = receive.transfer_, .size = receive.buffer_.size()});
  if (receive.buffer_.empty()) return receive.finish();
  receive.bytes_received_ = 0;
  receive.unlink();
  awaiting_data_.push_back(receive);
}

// If a get has completed the receive meanwhile, the fallback matches nothing and is dropped.
bool Peer::on_eager_fallback(std::uint32_t transfer, ByteView payload) {
  Receive* receive = find_in(getting_, transfer);
  if (receive == nullptr) receive = find_in(awaiting_data_, transfer);
  if (receive == nullptr) {
    if (!matcher_.convert_to_eager(process_, transfer, payload)) return false;
    throttle_if_full();
    return true;
  }
  if (payload.size() < receive->buffer_.size()) return false;
  copy_bytes(payload.first(receive->buffer_.size()), receive->buffer_.data());
  receive->finish();
  return true;
}

std::byte* Peer::payload_destination(const transport::FrameHeader& header, std::size_t size) {
  Receive* receive = find_in(awaiting_data_, Frame::from(header).transfer);
  if (receive == nullptr || size > receive->room().size()) return nullptr;
  return receive->room().data();
}

bool Peer::on_payload_written(const transport::FrameHeader& header, std::size_t size) {
  Receive* receive = find_in(awaiting_data_, Frame::from(header).transfer);
  if (receive == nullptr) return true;
  if (size > receive->room().size()) return false;
  receive->bytes_received_ += size;
  receive->on_payload_written(receive->bytes_received_);
  if (receive->room().empty()) receive->finish();
  return true;
}

Receive* Peer::find_in(IntrusiveList<Receive>& stage, std::uint32_t transfer) {
  for (Receive& receive : stage) {
    if (receive.transfer_ == transfer) return &receive;
  }
  return nullptr;
}

void Peer::throttle_if_full() {
  if (throttling_peer_ || !matcher_.exceeds_budget()) return;
  throttling_peer_ = true;
  send_control(Frame{.kind = FrameKind::throttle});
}

void Peer::unthrottle() {
  if (std::exchange(throttling_peer_, false)) send_control(Frame{.kind = FrameKind::unthrottle});
}

}  // namespace tocsin::messaging
