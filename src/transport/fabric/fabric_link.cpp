#include "transport/fabric/fabric_link.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/stream_input.hpp"
#include "transport/fabric/fabric.hpp"

namespace tocsin::transport {
namespace {

// One peer that does not read must not fill the provider's queue, which all peers share.
constexpr int in_provider_max = 64;
// A peer that is computing looks like a broken fabric. A needless fallback resends one window.
constexpr int ticks_stalled_max = 5;
constexpr Duration fallback_delay = 1s;  // The length of that many ticks.
constexpr int ticks_on_socket_max = 25;
constexpr Duration probe_interval_min = 2ms;
constexpr Duration probe_interval_max = 1s;
constexpr std::uint64_t unnumbered = std::numeric_limits<std::uint64_t>::max();

}  // namespace

FabricLink::FabricLink(Inbox& inbox, Fabric& fabric, const MakeSocket& make_socket,
                       Handlers handlers)
    : fabric_(fabric),
      handlers_(std::move(handlers)),
      socket_(make_socket(*this, time_lost_)),
      token_(fabric.register_link(*this)),
      reassembly_(inbox) {}

FabricLink::~FabricLink() { fabric_.unregister_link(token_); }

void FabricLink::open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) {
  socket_->open(opened, std::move(descriptors));
  fabric_.mark_active(*this);
}

bool FabricLink::send(const FrameHeader& header, ByteView payload) {
  if (!has_room()) return false;
  while (payload.size() > packet_payload_max) {
    push(PacketKind::fragment, header, take_front(payload, packet_payload_max));
  }
  push(PacketKind::copied, header, payload);
  return true;
}

std::size_t FabricLink::send_zero_copy(const FrameHeader& header, ByteView payload) {
  if (!has_room()) return 0;
  const std::size_t size = std::min(payload.size(), packet_payload_max);
  push(PacketKind::zero_copy, header, payload.first(size));
  return size;
}

bool FabricLink::send_hello() {
  if (hello_sent_) return true;
  const Bytes name = fabric_.datagrams().name();
  const FabricPacketHeader head{.token = token_, .kind = PacketKind::hello, .number = wants_hello_};
  hello_sent_ = socket_->send({}, FabricPacket{head, name}.bytes());
  if (hello_sent_) wants_hello_ = false;
  return hello_sent_;
}

bool FabricLink::has_room() {
  return send_hello() && queue_.all_sent() && queue_.cost() < packet_window;
}

void FabricLink::push(PacketKind kind, const FrameHeader& header, ByteView payload) {
  const FabricPacketHeader head{.kind = kind,
                                .number = send_position(),
                                .received = reassembly_.received(),
                                .header = header};
  queue_.push({FabricPacket{head, payload}.bytes()});
  delayed_ack_.on_ack_sent();
  post();
  fabric_.mark_active(*this);
}

// Hands packets to the current route, and advances `transmitted_`. Returns whether it made
// progress.
bool FabricLink::post() {
  const std::pair before(queue_.sent(), transmitted_);
  for (; !queue_.all_sent(); queue_.mark_sent()) {
    SentPacket& packet = queue_[queue_.sent()];
    if (on_fabric_) {
      if (fabric_.is_held() || !send_by_fabric(packet.bytes, queue_.sent())) break;
    } else if (!packet.socket_position) {
      if (!socket_->send({}, packet.bytes)) break;
      packet.socket_position = socket_->send_position();
    }
  }
  for (; transmitted_ < queue_.sent(); ++transmitted_) {
    const SentPacket& packet = queue_[transmitted_];
    const auto& position = packet.socket_position;
    if (position ? !socket_->is_transmitted(*position) : !packet.sent_by_fabric) break;
  }
  return before != std::pair(queue_.sent(), transmitted_);
}

bool FabricLink::send_by_fabric(std::span<std::byte> packet, std::uint64_t number) {
  if (!remote_end_ || in_provider_ == in_provider_max) return false;
  if (!fabric_.send(remote_end_->address, remote_end_->token, packet, {token_.link, number}))
    return false;
  ++in_provider_;
  return true;
}

bool FabricLink::signal_by_fabric(PacketKind kind, std::uint64_t number) {
  FabricPacketHeader head{.kind = kind, .number = number, .received = reassembly_.received()};
  return send_by_fabric(std::as_writable_bytes(std::span(&head, 1)), unnumbered);
}

void FabricLink::on_sent(std::uint64_t number, bool succeeded) {
  --in_provider_;
  // The interval goes on growing, since a probe may pass where data fails.
  if (!succeeded) return fall_back_to_socket(probe_interval_);
  if (number < queue_.acknowledged() || number >= queue_.pushed()) return;
  queue_[number].sent_by_fabric = true;
}

// An ack takes the route that the peer uses, because a peer falls back to the socket if no acks
// arrive.
void FabricLink::send_ack() {
  const FabricPacketHeader head{.received = reassembly_.received()};
  if ((peer_on_fabric_ && signal_by_fabric(PacketKind::ack, 0)) ||
      socket_->send({}, bytes_of(head))) {
    delayed_ack_.on_ack_sent();
  }
}

void FabricLink::send_nak() {
  const FabricPacketHeader head{.kind = PacketKind::nak, .received = reassembly_.received()};
  if (socket_->send({}, bytes_of(head))) is_nak_due_ = false;
}

void FabricLink::fall_back_to_socket(Duration probe_interval) {
  if (!std::exchange(on_fabric_, false)) return;
  ++fallback_count_;
  probe_interval_ = probe_interval;
  queue_.rewind();
  fabric_.mark_active(*this);
}

bool FabricLink::send_pending(Instant now) {
  if (!send_hello()) return false;
  const bool moved = post();
  if (delayed_ack_.is_due()) send_ack();
  if (is_nak_due_) send_nak();
  if (const auto echo = std::exchange(echo_wanted_, {})) signal_by_fabric(PacketKind::echo, *echo);
  if (!on_fabric_ && now >= next_probe_) {
    signal_by_fabric(PacketKind::probe, fallback_count_);
    probe_interval_ = std::clamp(2 * probe_interval_, probe_interval_min, probe_interval_max);
    next_probe_ = now + probe_interval_;
  }
  const bool is_idle = queue_.all_sent() && transmitted_ == queue_.pushed();
  if (on_fabric_ && is_idle && !delayed_ack_.is_due() && !is_nak_due_) unlink();
  return moved;
}

void FabricLink::fall_back_if_stalled() {
  ticks_stalled_ = on_fabric_ && queue_.cost() > 0 ? ticks_stalled_ + 1 : 0;
  if (ticks_stalled_ > ticks_stalled_max) {
    time_lost_ = fallback_delay;
    fall_back_to_socket();
  }
}

void FabricLink::on_tick() {
  reassembly_.release_buffer();
  if (delayed_ack_.on_tick()) send_ack();
  fall_back_if_stalled();

  const bool heard = std::exchange(heard_, false);
  if (on_fabric_) {
    if (std::exchange(ticks_on_socket_, 0) >= ticks_on_socket_max) handlers_.report_route(true);
  } else if (heard && ++ticks_on_socket_ == ticks_on_socket_max) {
    handlers_.report_route(false);
  }
}

bool FabricLink::receive() {
  const bool any = socket_->receive();
  const bool any_by_fabric = fabric_.drain();
  return post() || any || any_by_fabric;
}

bool FabricLink::on_frame(const FrameHeader& /*header*/, ByteView payload) {
  const std::optional<FabricPacket> packet = FabricPacket::from(payload);
  if (!packet) return false;
  heard_ = true;
  if (packet->head.kind == PacketKind::hello) {
    // A second hello means that the peer has a new endpoint.
    fall_back_to_socket();
    if (packet->head.number != 0) hello_sent_ = false;
    fabric_.mark_active(*this);
    // If the peer has another provider, ours may reject its address. The link then stays on the
    // socket.
    const auto address = fabric_.datagrams().resolve(packet->payload);
    if (address) remote_end_ = {packet->head.token, *address};
    probe_interval_ = 0s;
    next_probe_ = {};
    return true;
  }
  if (packet->head.kind > PacketKind::ack) peer_on_fabric_ = false;
  if (!take(*packet)) return false;
  // A probe is short, and may pass where data does not. Its interval therefore goes on growing, so
  // that a fabric which keeps corrupting is tried only once a second.
  if (packet->head.kind == PacketKind::nak) fall_back_to_socket(probe_interval_);
  return true;
}

void FabricLink::on_fabric_packet(const FabricPacket& packet) {
  if (packet.head.kind == PacketKind::probe) echo_wanted_ = packet.head.number;
  if (packet.head.kind == PacketKind::echo) on_fabric_ |= packet.head.number == fallback_count_;
  if (packet.head.kind > PacketKind::ack) peer_on_fabric_ = true;
  take(packet);  // A malformed packet is not acknowledged, so it is resent on the socket.
}

void FabricLink::on_corrupt_packet() {
  is_nak_due_ = true;
  fabric_.mark_active(*this);
  handlers_.report_corruption();
}

void FabricLink::on_endpoint_closed() {
  fall_back_to_socket();
  remote_end_.reset();
  in_provider_ = 0;
  next_probe_ = {};
  hello_sent_ = false;
  wants_hello_ = true;
  fabric_.mark_active(*this);
}

bool FabricLink::resend() {
  if (on_fabric_) return false;
  post();
  return !queue_.all_sent();
}

bool FabricLink::take(const FabricPacket& packet) {
  fabric_.mark_active(*this);
  if (packet.head.kind > PacketKind::ack) {
    if (!reassembly_.take(packet)) return false;
    delayed_ack_.on_received(packet.payload.size());
  }
  if (queue_.acknowledge(packet.head.received)) {
    ticks_stalled_ = 0;
    time_lost_ = 0s;
  }
  transmitted_ = std::max(transmitted_, queue_.acknowledged());
  return true;
}

}  // namespace tocsin::transport
