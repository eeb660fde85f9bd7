#include "transport/fabric/fabric_link.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/stream_input.hpp"
#include "transport/fabric/fabric.hpp"

namespace tocsin::transport {
namespace {

using SendResult = Datagrams::SendResult;

// One peer that does not read must not fill the provider's queue, which all peers share.
constexpr int in_provider_max = 64;
// An injected packet counts as transmitted, though the provider may have had to queue it. After
// this many, one is sent with a completion, so that a sender never gets far ahead of the provider.
constexpr int injects_in_a_row_max = 64;
// A peer that is computing looks like a broken fabric. A needless fallback resends one window.
constexpr int ticks_stalled_max = 5;
constexpr Duration fallback_delay = 1s;  // The length of that many ticks.
constexpr int ticks_on_socket_max = 25;
constexpr Duration probe_interval_min = 2ms;
constexpr Duration probe_interval_max = 1s;
// A provider that serves reads in software does so only between these, which take 3 us each.
constexpr std::size_t summed_per_poll = std::size_t{128} << 10;
constexpr std::size_t summed_at_send_max = std::size_t{16} << 20;
constexpr std::uint64_t unnumbered = std::numeric_limits<std::uint64_t>::max();

}  // namespace

FabricLink::FabricLink(Inbox& inbox, Fabric& fabric, const MakeSocket& make_socket,
                       Handlers handlers)
    : fabric_(fabric),
      handlers_(std::move(handlers)),
      socket_(make_socket(*this, time_lost_)),
      token_(fabric.register_link(*this)),
      exposed_(fabric),
      gets_(inbox, fabric, exposed_, token_.link, handlers_.report_corruption),
      reassembly_(inbox, gets_) {}

FabricLink::~FabricLink() {
  if (remote_end_) fabric_.datagrams().forget(remote_end_->address);
  fabric_.unregister_link(token_);
}

void FabricLink::open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) {
  socket_->open(opened, std::move(descriptors));
  fabric_.mark_active(*this);
}

bool FabricLink::send(const FrameHeader& header, ByteView payload) {
  if (!has_room()) return false;
  if (const std::optional<BufferNotice> offer = exposed_.take_offer()) {
    push(PacketKind::offer, header, bytes_of(*offer));
    // With its checksum sent, the message can arrive while this process computes.
    if (fabric_.datagrams().rdma()->is_served_by_card()) {
      exposed_.advance_checksums(summed_at_send_max);
      send_notices();
    }
    return true;
  }
  while (payload.size() > packet_payload_max()) {
    push(PacketKind::fragment, header, take_front(payload, packet_payload_max()));
  }
  push(PacketKind::copied, header, payload);
  return true;
}

std::size_t FabricLink::send_zero_copy(const FrameHeader& header, ByteView payload) {
  if (!has_room()) return 0;
  const std::size_t size = std::min(payload.size(), packet_payload_max());
  push(PacketKind::zero_copy, header, payload.first(size));
  return size;
}

bool FabricLink::start_get(std::uint32_t number, std::span<std::byte> to) {
  if (!remote_end_ || !is_connected_) {
    gets_.cancel(number);
    return false;
  }
  if (!gets_.start(number, to)) return false;
  gets_.post_reads(remote_end_->address);
  fabric_.mark_active(*this);
  return true;
}

std::size_t FabricLink::packet_payload_max() const {
  return fabric_.datagrams().size_max() - sizeof(FabricPacketHeader);
}

bool FabricLink::send_hello() {
  if (hello_sent_) return true;
  const Bytes name = fabric_.datagrams().name();
  const FabricPacketHeader head{.token = token_,
                                .kind = PacketKind::hello,
                                .number = wants_hello_,
                                .received = fabric_.datagrams().size_max()};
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
  const FabricPacket packet{head, payload};
  // It is sent before it is copied for the queue, so that the peer does not wait for that.
  const SendResult result =
      on_fabric_ && queue_.all_sent() ? send_by_fabric(packet) : SendResult::refused;
  queue_.push({.bytes = packet.bytes(), .sent_by_fabric = result == SendResult::injected});
  if (result != SendResult::refused) queue_.mark_sent();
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
      const SendResult result = send_by_fabric(FabricPacket::split(packet.bytes));
      if (result == SendResult::refused) break;
      packet.sent_by_fabric |= result == SendResult::injected;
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

SendResult FabricLink::send_by_fabric(FabricPacket packet) {
  const bool is_numbered = packet.head.kind > PacketKind::ack;
  if (!remote_end_ || in_provider_ == in_provider_max || fabric_.is_held())
    return SendResult::refused;
  packet.head.token = remote_end_->token;
  // Only a completion would tell the endpoint that a probe has met a broken connection.
  const bool may_inject =
      injects_in_a_row_ < injects_in_a_row_max && packet.head.kind != PacketKind::probe;
  const SendResult result =
      fabric_.send(remote_end_->address, packet,
                   {token_.link, is_numbered ? packet.head.number : unnumbered}, may_inject);
  if (result == SendResult::injected) ++injects_in_a_row_;
  if (result == SendResult::posted) {
    injects_in_a_row_ = 0;
    ++in_provider_;
  }
  return result;
}

bool FabricLink::signal_by_fabric(PacketKind kind, std::uint64_t number) {
  const FabricPacketHeader head{.kind = kind, .number = number, .received = reassembly_.received()};
  return send_by_fabric({head}) != SendResult::refused;
}

void FabricLink::on_sent(std::uint64_t number, bool succeeded) {
  --in_provider_;
  if (!succeeded) return on_fabric_error();
  if (number < queue_.acknowledged() || number >= queue_.pushed()) return;
  queue_[number].sent_by_fabric = true;
}

void FabricLink::on_read(Rdma::ReadId read_id, bool succeeded) {
  gets_.on_read(read_id, succeeded);
  // A refused read ends the provider's connection, and with it the packets that were on their way.
  if (!succeeded) on_fabric_error();
}

// A probe is short, and may pass where data does not. Its interval therefore goes on growing, so
// that a fabric which keeps failing is tried only once a second.
void FabricLink::on_fabric_error() {
  is_connected_ = false;
  fall_back_to_socket(probe_interval_);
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

void FabricLink::signal_by_socket(PacketKind kind, bool& is_due) {
  if (!is_due) return;
  const FabricPacketHeader head{.kind = kind, .received = reassembly_.received()};
  is_due = !socket_->send({}, bytes_of(head));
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
  bool moved = post();
  moved |= gets_.advance(remote_end_ ? std::optional(remote_end_->address) : std::nullopt);
  moved |= exposed_.advance_checksums(summed_per_poll);
  moved |= send_notices();
  if (delayed_ack_.is_due()) send_ack();
  signal_by_socket(PacketKind::nak, is_nak_due_);
  signal_by_socket(PacketKind::ping, is_ping_due_);
  signal_by_socket(PacketKind::pong, is_pong_due_);
  if (const auto echo = std::exchange(echo_wanted_, {})) signal_by_fabric(PacketKind::echo, *echo);
  if (!on_fabric_ && now >= next_probe_) {
    signal_by_fabric(PacketKind::probe, fallback_count_);
    probe_interval_ = std::clamp(2 * probe_interval_, probe_interval_min, probe_interval_max);
    next_probe_ = now + probe_interval_;
  }
  const bool is_idle =
      queue_.all_sent() && transmitted_ == queue_.pushed() && exposed_.is_idle() && gets_.empty();
  const bool is_signal_due = delayed_ack_.is_due() || is_nak_due_ || is_ping_due_ || is_pong_due_;
  if (on_fabric_ && is_idle && !is_signal_due) unlink();
  return moved;
}

// Returns whether there were any.
bool FabricLink::send_notices() {
  bool moved = false;
  for (; exposed_.has_notice() && has_room(); moved = true) {
    const ExposedBuffers::Notice notice = exposed_.take_notice(send_position());
    push(notice.kind, {}, bytes_of(notice.payload));
  }
  return moved;
}

// Only closing the endpoint ends a read, and that sends every link to its socket. So it is not done
// for a peer that is frozen, or is computing on a provider that serves reads in software. It is
// done for a peer that keeps answering on the socket while no read completes.
void FabricLink::check_for_stalled_reads() {
  if (!gets_.on_tick()) {
    pongs_during_stall_ = 0;
  } else if (pongs_during_stall_ >= ticks_stalled_max) {
    gets_.give_up();
    on_fabric_error();
  } else if (!std::exchange(awaits_pong_, true)) {
    is_ping_due_ = true;
  }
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
  check_for_stalled_reads();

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
  fabric_.on_socket_traffic();
  const PacketKind kind = packet->head.kind;
  if (kind == PacketKind::hello) {
    on_hello(*packet);
    return true;
  }
  if (kind > PacketKind::ack) peer_on_fabric_ = false;
  if (!take(*packet)) return false;
  if (kind == PacketKind::nak) on_fabric_error();
  if (kind == PacketKind::ping) is_pong_due_ = true;
  if (kind == PacketKind::pong && std::exchange(awaits_pong_, false)) ++pongs_during_stall_;
  return true;
}

// A second hello means that one end has a new endpoint.
void FabricLink::on_hello(const FabricPacket& hello) {
  fall_back_to_socket();
  is_connected_ = false;
  if (hello.head.number != 0) hello_sent_ = false;
  fabric_.mark_active(*this);
  probe_interval_ = 0s;
  next_probe_ = {};

  Datagrams& datagrams = fabric_.datagrams();
  if (const auto old = std::exchange(remote_end_, {})) datagrams.forget(old->address);
  // If the peer has another provider, the link stays on the socket.
  if (hello.head.received != datagrams.size_max()) return;
  if (const auto address = datagrams.resolve(hello.payload))
    remote_end_ = {hello.head.token, *address};
}

void FabricLink::on_fabric_packet(const FabricPacket& packet) {
  if (packet.head.kind == PacketKind::probe) echo_wanted_ = packet.head.number;
  if (packet.head.kind == PacketKind::echo && packet.head.number == fallback_count_ && remote_end_)
    on_fabric_ = is_connected_ = true;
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
  is_connected_ = false;
  exposed_.on_regions_closed();
  gets_.on_endpoint_closed();
  in_provider_ = 0;
  next_probe_ = {};
  hello_sent_ = false;
  wants_hello_ = true;
  fabric_.mark_active(*this);
}

void FabricLink::on_region_closed(std::uint64_t key) {
  exposed_.on_regions_closed(key);
  if (exposed_.has_notice()) fabric_.mark_active(*this);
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
    delayed_ack_.on_received(packet.payload.size(), packet.head.kind == PacketKind::withdrawal);
  }
  if (queue_.acknowledge(packet.head.received)) {
    ticks_stalled_ = 0;
    time_lost_ = 0s;
    exposed_.on_acknowledged(queue_.acknowledged());
  }
  transmitted_ = std::max(transmitted_, queue_.acknowledged());
  return true;
}

}  // namespace tocsin::transport
