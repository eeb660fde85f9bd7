#include "protocol/links/control_links.hpp"

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "base/error.hpp"

namespace tocsin::protocol {
namespace {

// At 1% loss, the heartbeats show a gap every few seconds.
constexpr Duration loss_memory = 20s;

// Notices are never sent twice: a flood has redundant paths, and promises one send per link.
bool is_all_stream(const Traffic& traffic) {
  const auto has_no_notice = [](const Segment& segment) { return segment.unordered.empty(); };
  return !traffic.segments.empty() && std::ranges::all_of(traffic.segments, has_no_notice);
}

}  // namespace

ControlLinks::ControlLinks(const Settings& settings, ByteView secret, Counters& counters)
    : self_(settings.self),
      node_count_(settings.node_count),
      authenticator_(secret, settings.job),
      counters_(counters) {}

void ControlLinks::send(NodeId to, DeliveryMode delivery, const Bytes& message) {
  TOCSIN_ASSERT(to != self_ && index_of(to) < node_count_);
  activate(to).link.send(delivery, message);
}

void ControlLinks::expect_answer(Instant now, NodeId from) {
  activate(from).detour.expect_answer(now);
}

void ControlLinks::forward(NodeId to, ByteView bytes) {
  ++counters_.datagrams_sent;
  counters_.bytes_sent += bytes.size();
  unlinked_.push_back({to, Bytes(bytes.begin(), bytes.end())});
}

void ControlLinks::send_probe(NodeId to, const LossProbe& probe) {
  ControlPacket packet{.from = self_, .to = to, .body = probe};
  if (!probe.padding.empty()) {
    // The padding's length then takes a second byte.
    const std::size_t size = wire::encode(packet).size() + Authenticator::tag_size + 1;
    std::get<LossProbe>(packet.body)
        .padding.resize(probe.padding.size() + datagram_size_max - size);
  }
  emit(packet, unlinked_);
}

void ControlLinks::set_flood_degree(std::size_t count) {
  notice_backoff_ = static_cast<unsigned>(std::bit_width(count / 3));
  // The worst congestion slows a node to about the rate of its heartbeats. A longer gap would make
  // the acceptors give up on a proposer.
  pacing_gap_max_ = std::min<Duration>(static_cast<int>(count) * 60ms, 500ms);
}

void ControlLinks::flush(Instant now, std::uint32_t view, std::vector<Datagram>& out,
                         std::span<const NodeId> relays) {
  for (Peer* peer : active_) {
    const Duration congestion = peer->link.round_trip().congestion();
    bool has_sent = false;
    while (auto traffic = peer->link.take_traffic(now, notice_backoff_, counters_)) {
      has_sent = true;
      traffic->view = view;
      if (!traffic->segments.empty()) peer->detour.expect_answer(now);
      traffic->wants_detour = peer->detour.is_wanted_here(now);
      if (traffic->wants_detour) traffic->hears_through = relay_from(now, *peer);
      // An agreement waits for each of its messages, so on a lossy network it would wait for a
      // resend at every level of its tree. The receiver drops the second copy as a replay.
      const bool twice = is_lossy(now) && congestion == 0s && is_all_stream(*traffic) &&
                         !peer->link.has_stream_backlog();
      ControlPacket packet{.from = self_, .to = peer->node, .body = std::move(*traffic)};
      emit(packet, out);
      const auto emit_copy = [&](std::optional<NodeId> relay) {
        packet.relay = relay;
        emit(packet, out);
        ++counters_.resends;
      };
      if (peer->detour.take(now)) {
        emit_copy(self_);
        // The proven relay may fail in its turn, so the others are still tried.
        std::optional<NodeId> proven = peer->detour.relay_to_peer().get(now);
        if (!proven) proven = relay_from(now, *peer);
        const std::optional<NodeId> next = choose_relay(now, *peer, relays);
        if (proven) emit_copy(proven);
        if (next && next != proven) emit_copy(next);
      } else if (twice) {
        emit_copy(std::nullopt);
      }
    }
    if (has_sent) peer->link.pace_until(now + std::min(congestion / 2, pacing_gap_max_));
    peer->is_active = peer->link.next_deadline() != Instant::max();
  }
  std::erase_if(active_, [](const Peer* peer) { return !peer->is_active; });

  for (const auto& [node, cause] : to_fence_) {
    emit({.from = self_, .to = node, .body = Fence{cause}}, out);
  }
  to_fence_.clear();
  std::ranges::move(unlinked_, std::back_inserter(out));
  unlinked_.clear();
}

// The peer tries only its own neighbors. If none of them works, one that serves another peer may.
std::optional<NodeId> ControlLinks::relay_from(Instant now, Peer& peer) const {
  if (const std::optional<NodeId> own = peer.detour.relay_from_peer().get(now)) return own;
  const std::optional<NodeId> any = relay_from_any_.get(now);
  return any != peer.node ? any : std::nullopt;
}

std::optional<NodeId> ControlLinks::choose_relay(Instant now, const Peer& peer,
                                                 std::span<const NodeId> relays) {
  // Multiplicative hashing, so that sending to peers in rotation does not pin each to one relay.
  const std::size_t first = ++relays_tried_ * 0x9e3779b97f4a7c15 >> 32;
  for (std::size_t step = 0; step < relays.size(); ++step) {
    const NodeId relay = relays[(first + step) % relays.size()];
    const auto known = peers_.find(relay);
    const bool is_cut_off_too = known != peers_.end() && known->second.detour.is_needed(now);
    if (relay != peer.node && !is_cut_off_too) return relay;
  }
  return std::nullopt;
}

void ControlLinks::emit(const ControlPacket& packet, std::vector<Datagram>& out) {
  constexpr std::size_t usual_size_max = 120;
  Bytes bytes;
  bytes.reserve(usual_size_max);
  wire::Writer(bytes).put(packet);
  authenticator_.seal(bytes);
  TOCSIN_ASSERT(bytes.size() <= datagram_size_max);
  ++counters_.datagrams_sent;
  counters_.bytes_sent += bytes.size();
  const bool from_new_port = packet.relay == self_;
  out.push_back({from_new_port ? packet.to : packet.relay.value_or(packet.to), std::move(bytes),
                 from_new_port});
}

std::optional<ControlPacket> ControlLinks::open(ByteView bytes) {
  ++counters_.datagrams_received;
  const std::optional<ByteView> content = authenticator_.open(bytes);
  std::optional<ControlPacket> packet =
      content ? wire::decode<ControlPacket>(*content) : std::nullopt;
  const auto is_other_node = [this](NodeId node) {
    return node != self_ && index_of(node) < node_count_;
  };
  const auto is_well_addressed = [&] {
    if (packet->relay == self_) return is_other_node(packet->to);
    return packet->to == self_ && (!packet->relay || is_other_node(*packet->relay));
  };
  if (!packet || packet->version != wire_version || !is_other_node(packet->from) ||
      !is_well_addressed()) {
    ++counters_.datagrams_rejected;
    return std::nullopt;
  }
  return packet;
}

std::optional<ReceivedMessages> ControlLinks::receive(Instant now, NodeId from, Traffic traffic,
                                                      std::optional<NodeId> relay) {
  Peer& peer = activate(from);
  const bool wants_detour = traffic.wants_detour;
  const std::optional<NodeId> hears_through = traffic.hears_through;
  std::optional<ReceivedMessages> received = peer.link.receive(now, std::move(traffic));
  if (!received) ++counters_.datagrams_repeated;
  if (received)
    peer.detour.on_arrival(now, relay.has_value(), wants_detour,
                           peer.link.round_trip().congestion());
  const auto is_third_node = [&](NodeId node) {
    return node != from && node != self_ && index_of(node) < node_count_;
  };
  if (received && relay && is_third_node(*relay)) {
    peer.detour.relay_from_peer().set(now, *relay);
    relay_from_any_.set(now, *relay);
  }
  if (received && hears_through && is_third_node(*hears_through))
    peer.detour.relay_to_peer().set(now, *hears_through);
  if (received && received->after_gap) lossy_until_ = now + loss_memory;
  latest_round_trip_ = peer.link.round_trip();
  return received;
}

void ControlLinks::fence(Eviction eviction) {
  if (std::ranges::find(to_fence_, eviction) == to_fence_.end()) to_fence_.push_back(eviction);
}

void ControlLinks::close(Eviction eviction) {
  const NodeId node = eviction.node;
  std::erase_if(active_, [node](const Peer* peer) { return peer->node == node; });
  if (peers_.erase(node) != 0) fence(eviction);
}

Instant ControlLinks::next_deadline() const {
  if (!to_fence_.empty() || !unlinked_.empty()) return Instant::min();
  Instant deadline = Instant::max();
  for (const Peer* peer : active_) deadline = std::min(deadline, peer->link.next_deadline());
  return deadline;
}

Duration ControlLinks::congestion(NodeId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? 0s : found->second.link.round_trip().congestion();
}

Duration ControlLinks::round_trip(NodeId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? 0s : found->second.link.round_trip().median();
}

Duration ControlLinks::least_delay(NodeId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? 0s : found->second.link.round_trip().least_delay();
}

bool ControlLinks::is_settled() const {
  return std::ranges::all_of(active_, [](const Peer* peer) { return peer->link.is_settled(); });
}

std::vector<std::pair<NodeId, Instant>> ControlLinks::stuck_since(Instant cutoff) const {
  std::vector<std::pair<NodeId, Instant>> stuck;
  for (const Peer* peer : active_) {
    const Instant since = peer->link.waiting_since();
    if (since < cutoff) stuck.emplace_back(peer->node, since);
  }
  return stuck;
}

std::size_t ControlLinks::unordered_backlog(NodeId to) const {
  const auto found = peers_.find(to);
  return found == peers_.end() ? 0 : found->second.link.unordered_backlog();
}

ControlLinks::Peer& ControlLinks::activate(NodeId node) {
  auto found = peers_.find(node);
  if (found == peers_.end()) {
    found = peers_.emplace(node, Peer{node, ControlLink(latest_round_trip_)}).first;
  }
  Peer& peer = found->second;
  if (!std::exchange(peer.is_active, true)) active_.push_back(&peer);
  return peer;
}

}  // namespace tocsin::protocol
