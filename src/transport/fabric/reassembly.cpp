#include "transport/fabric/reassembly.hpp"

namespace tocsin::transport {
namespace {

// No sender gets further ahead than this.
constexpr std::uint64_t lead_max = (packet_window + 2 * payload_max) / packet_weight(0);

}  // namespace

bool Reassembly::take(const Packet& packet) {
  const std::uint64_t number = packet.head.number;
  if (number < received_) return true;
  if (number - received_ > lead_max) return false;
  if (number > received_) {
    early_.try_emplace(number, packet.bytes());
    return true;
  }
  if (!deliver(packet)) return false;
  ++received_;
  while (!early_.empty() && early_.begin()->first <= received_) {
    const auto next = early_.extract(early_.begin());
    const std::optional<Packet> kept = Packet::from(next.mapped());
    if (next.key() == received_ && kept && deliver(*kept)) ++received_;
  }
  return true;
}

bool Reassembly::deliver(const Packet& packet) {
  const Header& header = packet.head.header;
  if (packet.head.kind == PacketKind::lent) {
    std::byte* place = inbox_.landing(header, packet.payload.size());
    if (place != nullptr) copy_bytes(packet.payload, place);
    return inbox_.on_landed(header, packet.payload.size());
  }
  const bool is_whole = packet.head.kind == PacketKind::sent && gathered_.empty();
  return is_whole ? inbox_.on_frame(header, packet.payload) : gather(packet);
}

bool Reassembly::gather(const Packet& packet) {
  const std::size_t before = gathered_.size();
  if (before + packet.payload.size() > payload_max) return false;
  gathered_.reserve(payload_max);
  gathered_.insert(gathered_.end(), packet.payload.begin(), packet.payload.end());
  if (packet.head.kind == PacketKind::part) return true;
  if (!inbox_.on_frame(packet.head.header, gathered_)) {
    gathered_.resize(before);
    return false;
  }
  gathered_.clear();
  return true;
}

void Reassembly::release_buffer() {
  if (gathered_.empty()) gathered_ = Bytes();
}

}  // namespace tocsin::transport
