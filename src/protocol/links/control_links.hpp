#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "protocol/counters.hpp"
#include "protocol/effects.hpp"
#include "protocol/links/authenticator.hpp"
#include "protocol/links/control_link.hpp"
#include "protocol/links/detour.hpp"
#include "protocol/links/packet.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// A node's control links: turns messages for other nodes into authenticated datagrams, and back. A
// link is created on first use, and an idle one costs no time.
class ControlLinks {
 public:
  ControlLinks(const Settings& settings, ByteView secret, Counters& counters);

  // Datagrams from higher seats are dropped, until this node learns of their admission.
  void set_seat_count(std::size_t count) { node_count_ = count; }

  void send(NodeId to, DeliveryMode delivery, const Bytes& message);
  // For an unreliable message that should be answered. If no answer comes, detours are tried.
  void expect_answer(Instant now, NodeId from);
  // Sets the number of links over which each node receives a flooded notice. The more there are,
  // the less a lost copy matters, so a notice's retransmission timeout grows with `count`: with 16
  // links it is eight times that of other messages. A late acknowledgement in a flood mostly means
  // overload, which resends would make worse.
  void set_flood_degree(std::size_t count);
  // Appends the datagrams that are due. `relays` are the nodes that a detour may go through.
  void flush(Instant now, std::uint32_t view, std::vector<Datagram>& out,
             std::span<const NodeId> relays = {});
  // Encodes and seals one packet, without numbering or resending it.
  void emit(const ControlPacket& packet, std::vector<Datagram>& out);

  // Empty unless `bytes` is a packet that another node of this job made for this one, or
  // for this one to relay.
  [[nodiscard]] std::optional<ControlPacket> open(ByteView bytes);
  // Empty if `traffic` has been seen before.
  [[nodiscard]] std::optional<ReceivedMessages> receive(Instant now, NodeId from, Traffic traffic,
                                                        std::optional<NodeId> relay = {});
  // Forwards a datagram that names this node as its relay.
  void forward(NodeId to, ByteView bytes);
  // Sends the probe in a separate datagram at the next flush.
  void send_probe(NodeId to, const LossProbe& probe);

  // Tells a node that it has been evicted.
  void fence(Eviction eviction);
  // Drops the link to an evicted node, with its unsent messages. Fences the node if there was a
  // link.
  void close(Eviction eviction);

  [[nodiscard]] Instant next_deadline() const;
  // Whether a datagram to this node has been lost recently.
  [[nodiscard]] bool is_lossy(Instant now) const { return now < lossy_until_; }
  // See RoundTripEstimator::congestion.
  [[nodiscard]] Duration congestion(NodeId peer) const;
  [[nodiscard]] Duration least_delay(NodeId peer) const;
  [[nodiscard]] Duration round_trip(NodeId peer) const;
  [[nodiscard]] bool is_settled() const;
  // The nodes that have yet to acknowledge something first sent before `cutoff`, and since when.
  [[nodiscard]] std::vector<std::pair<NodeId, Instant>> stuck_since(Instant cutoff) const;
  // Bytes of unordered messages that are waiting for their first datagram.
  [[nodiscard]] std::size_t unordered_backlog(NodeId to) const;

 private:
  struct Peer {
    NodeId node;
    ControlLink link;
    Detour detour;
    bool is_active = false;
  };

  Peer& activate(NodeId node);
  [[nodiscard]] std::optional<NodeId> relay_from(Instant now, Peer& peer) const;
  [[nodiscard]] std::optional<NodeId> choose_relay(Instant now, const Peer& peer,
                                                   std::span<const NodeId> relays);

  NodeId self_;
  std::size_t node_count_;
  Authenticator authenticator_;
  Counters& counters_;
  std::unordered_map<NodeId, Peer> peers_;
  std::vector<Peer*> active_;  // Those that may have a deadline, in order of activation.
  std::vector<Eviction> to_fence_;
  std::vector<Datagram> unlinked_;  // Probes, and datagrams being relayed.
  std::size_t relays_tried_ = 0;
  RecentRelay relay_from_any_;
  unsigned notice_backoff_ = 0;
  Duration pacing_gap_max_{};
  Instant lossy_until_ = Instant::min();
  // From the last link to receive: the initial estimate for a new one.
  RoundTripEstimator latest_round_trip_;
};

}  // namespace tocsin::protocol
