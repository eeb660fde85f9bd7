#include "transport/fabric/fabric_link.hpp"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

#include "transport/fabric/fabric.hpp"

namespace tocsin::transport {
namespace {

// Receipts usually ride on traffic the other way. One is sent by itself before a window can fill.
constexpr std::size_t unreported_max = packet_window / 4;
// One peer that does not read must not fill the provider's queue, which all peers share.
constexpr int in_provider_max = 64;
// A peer that is computing looks the same as a broken fabric. The mistake costs one window, resent.
constexpr int ticks_stalled_max = 5;
constexpr int ticks_astray_max = 25;
constexpr Duration probe_interval_min = 2ms;
constexpr Duration probe_interval_max = 1s;
constexpr std::uint64_t unnumbered = std::numeric_limits<std::uint64_t>::max();

}  // namespace

FabricLink::FabricLink(Inbox& inbox, Fabric& fabric, const MakeSocket& make_socket,
                       std::function<void(bool)> report)
    : fabric_(fabric),
      report_(std::move(report)),
      socket_(make_socket(*this)),
      pass_(fabric.admit(*this)),
      reassembly_(inbox) {}

FabricLink::~FabricLink() { fabric_.dismiss(pass_); }

void FabricLink::open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) {
  socket_->open(opened, std::move(descriptors));
  fabric_.attend(*this);
}

bool FabricLink::send(const Header& header, ByteView payload) {
  if (!has_room()) return false;
  for (; payload.size() > packet_payload_max; payload = payload.subspan(packet_payload_max)) {
    push(PacketKind::part, header, payload.first(packet_payload_max));
  }
  push(PacketKind::sent, header, payload);
  return true;
}

std::size_t FabricLink::lend(const Header& header, ByteView payload) {
  if (!has_room()) return 0;
  const std::size_t size = std::min(payload.size(), packet_payload_max);
  push(PacketKind::lent, header, payload.first(size));
  return size;
}

bool FabricLink::introduce() {
  if (introduced_) return true;
  const Bytes name = fabric_.datagrams().name();
  introduced_ = socket_->send({}, Packet{{pass_, PacketKind::introduction}, name}.bytes());
  return introduced_;
}

bool FabricLink::has_room() { return introduce() && posted_ == mark() && weight_ < packet_window; }

void FabricLink::push(PacketKind kind, const Header& header, ByteView payload) {
  const PacketHead head{
      .kind = kind, .number = mark(), .received = reassembly_.received(), .header = header};
  kept_.push_back({Packet{head, payload}.bytes()});
  weight_ += packet_weight(payload.size());
  weight_unreported_ = 0;
  receipt_overdue_ = false;
  post();
  fabric_.attend(*this);
}

// Hands packets to the present route, and counts those that have left.
bool FabricLink::post() {
  const std::pair before(posted_, left_);
  for (; posted_ < mark(); ++posted_) {
    Kept& packet = kept_[posted_ - forgotten_];
    if (on_fabric_) {
      if (!send_by_fabric(packet.bytes, posted_)) break;
    } else if (!packet.socket_mark) {
      if (!socket_->send({}, packet.bytes)) break;
      packet.socket_mark = socket_->mark();
    }
  }
  for (; left_ < posted_; ++left_) {
    const Kept& packet = kept_[left_ - forgotten_];
    if (packet.socket_mark ? !socket_->has_left(*packet.socket_mark) : !packet.left_by_fabric)
      break;
  }
  return before != std::pair(posted_, left_);
}

bool FabricLink::send_by_fabric(std::span<std::byte> packet, std::uint64_t number) {
  if (!far_end_ || in_provider_ == in_provider_max) return false;
  std::memcpy(packet.data() + offsetof(PacketHead, pass), &far_end_->pass, sizeof(Pass));
  if (!fabric_.datagrams().send(far_end_->address, packet, {pass_.link, number})) return false;
  ++in_provider_;
  return true;
}

bool FabricLink::signal_by_fabric(PacketKind kind, std::uint64_t number) {
  PacketHead head{.kind = kind, .number = number, .received = reassembly_.received()};
  return send_by_fabric(std::as_writable_bytes(std::span(&head, 1)), unnumbered);
}

void FabricLink::on_sent(std::uint64_t number, bool succeeded) {
  --in_provider_;
  if (!succeeded) return leave_fabric();
  if (number >= forgotten_ && number < mark()) kept_[number - forgotten_].left_by_fabric = true;
}

// A receipt takes the peer's route, because a peer leaves the fabric when it gets none that way.
void FabricLink::send_receipt() {
  const PacketHead head{.received = reassembly_.received()};
  if ((peer_on_fabric_ && signal_by_fabric(PacketKind::receipt, 0)) ||
      socket_->send({}, std::as_bytes(std::span(&head, 1)))) {
    weight_unreported_ = 0;
    receipt_overdue_ = false;
  }
}

void FabricLink::leave_fabric() {
  if (!std::exchange(on_fabric_, false)) return;
  ++departures_;
  probe_interval_ = 0s;
  posted_ = forgotten_;
  fabric_.attend(*this);
}

bool FabricLink::take_turn(Instant now) {
  if (!introduce()) return false;
  const bool moved = post();
  if (weight_unreported_ >= unreported_max) send_receipt();
  if (const auto echo = std::exchange(echo_wanted_, {})) signal_by_fabric(PacketKind::echo, *echo);
  if (!on_fabric_ && now >= next_probe_) {
    signal_by_fabric(PacketKind::probe, departures_);
    probe_interval_ = std::clamp(2 * probe_interval_, probe_interval_min, probe_interval_max);
    next_probe_ = now + probe_interval_;
  }
  if (on_fabric_ && posted_ == mark() && left_ == mark() && weight_unreported_ < unreported_max) {
    unlink();
  }
  return moved;
}

void FabricLink::tend() {
  reassembly_.release_buffer();
  if (receipt_overdue_) send_receipt();
  receipt_overdue_ = weight_unreported_ > 0;

  ticks_stalled_ = on_fabric_ && !kept_.empty() ? ticks_stalled_ + 1 : 0;
  if (ticks_stalled_ > ticks_stalled_max) leave_fabric();

  const bool heard = std::exchange(heard_, false);
  if (on_fabric_) {
    if (std::exchange(ticks_astray_, 0) >= ticks_astray_max) report_(true);
  } else if (heard && ++ticks_astray_ == ticks_astray_max) {
    report_(false);
  }
}

bool FabricLink::receive() {
  const bool any = socket_->receive();
  const bool any_by_fabric = fabric_.drain();
  return post() || any || any_by_fabric;
}

bool FabricLink::on_frame(const Header& /*header*/, ByteView payload) {
  const std::optional<Packet> packet = Packet::from(payload);
  if (!packet) return false;
  heard_ = true;
  if (packet->head.kind == PacketKind::introduction) {
    // A peer with another provider may have a name that ours rejects. The socket does the work
    // then.
    const auto address = fabric_.datagrams().resolve(packet->payload);
    if (address) far_end_ = {packet->head.pass, *address};
    probe_interval_ = 0s;
    next_probe_ = {};
    return true;
  }
  if (packet->head.kind > PacketKind::receipt) peer_on_fabric_ = false;
  return take(*packet);
}

void FabricLink::on_fabric_packet(const Packet& packet) {
  if (packet.head.kind == PacketKind::probe) echo_wanted_ = packet.head.number;
  if (packet.head.kind == PacketKind::echo) on_fabric_ |= packet.head.number == departures_;
  if (packet.head.kind > PacketKind::receipt) peer_on_fabric_ = true;
  take(packet);  // If it is nonsense it gets no receipt, so it will come again by the socket.
}

bool FabricLink::take(const Packet& packet) {
  fabric_.attend(*this);
  if (packet.head.kind > PacketKind::receipt) {
    if (!reassembly_.take(packet)) return false;
    weight_unreported_ += packet_weight(packet.payload.size());
  }
  on_receipt(packet.head.received);
  return true;
}

void FabricLink::on_receipt(std::uint64_t received) {
  if (received <= forgotten_ || received > mark()) return;
  for (; forgotten_ < received; ++forgotten_) {
    weight_ -= packet_weight(kept_.front().bytes.size() - sizeof(PacketHead));
    kept_.pop_front();
  }
  left_ = std::max(left_, forgotten_);
  posted_ = std::max(posted_, forgotten_);
  ticks_stalled_ = 0;
}

}  // namespace tocsin::transport
