#pragma once

#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/detector/heartbeat.hpp"
#include "protocol/detector/peer_monitor.hpp"
#include "protocol/detector/suspicion.hpp"
#include "protocol/effects.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// The heartbeat failure detector. A node monitors its overlay neighbors, and is called their
// witness. The detector evicts nobody: it produces a SuspicionReport, which a Paxos proposer
// combines with those of the other witnesses (see eviction_decision.hpp). A suspicion times out in
// `PeerMonitor::suspicion`, and the times are in timing.hpp.
//
// As in Rapid (ATC 2018), each node has several observers in an expander graph, and no single one
// can evict it. Unlike in Rapid, reports go only to the proposer, and can be withdrawn.
//
// For the pause tolerance (3 s by default), a paused node must be treated as alive, so frequent
// heartbeats would gain nothing. They are sparse, and each says when the next is due. Only a
// neighbor that misses one is probed often: over UDP for its agent, and with a TCP connect for its
// kernel. A refused connection means that the agent is dead. An accepted one means that the agent
// is frozen, and it gets the longer stall timeout. Otherwise only the length of the silence counts.
//
// The fault may as well be the witness's own. So only a round trip counts as a sign of life, and a
// witness restarts all its timeouts when it finds that it was itself paused or cut off. A slow
// round trip counts as much as a quick one, and on a congested link every timeout starts later by
// the time spent in queues: probes sent any sooner would only lengthen them.
//
// A node may fail together with all its witnesses. So while a neighbor is late, its successor (the
// node that would replace it as a neighbor) is monitored too. If the successor does become a
// neighbor, the time that it has already been silent counts.
class FailureDetector {
 public:
  struct Effects {  // Appended to; the caller drains and reuses it.
    std::vector<std::pair<NodeId, Heartbeat>> heartbeats;
    std::vector<NodeId> kernel_probes;
    std::vector<SuspicionChanged> suspicions;
    std::vector<NodeId> heartbeats_lost;  // Neighbors with a gap in their heartbeats' numbers.
  };

  FailureDetector(const Settings& settings, std::span<const NodeId> neighbors, Instant now);

  void on_neighbors_changed(Instant now, std::span<const NodeId> neighbors);
  // `successors` are the nodes that would become neighbors if the late ones were evicted, and must
  // be sorted. They are probed, but left out of the suspicion report.
  void on_successors_changed(Instant now, std::span<const NodeId> successors);
  // `congestion` is how long a round trip to the sender waits in queues. True if the heartbeat
  // shows that the sender is a neighbor which hears this node.
  [[nodiscard]] bool on_heartbeat(Instant now, NodeId from, const Heartbeat& heartbeat,
                                  Duration congestion);
  // How long a datagram takes to `node` at the least. See `timing::tolerated_delay`.
  void set_delay(NodeId node, Duration delay);
  // True if `node` is a neighbor, and has only now begun to refuse connections.
  bool on_probe_result(Instant now, NodeId node, ProbeResult result);
  // Makes the next `advance` request a TCP probe of that neighbor.
  void request_probe(NodeId node);
  // Makes the next `advance` send that neighbor a heartbeat.
  void request_heartbeat(NodeId node);

  void advance(Instant now, Effects& out);
  [[nodiscard]] Instant next_deadline() const;

  // As of the last `advance`.
  [[nodiscard]] const SuspicionReport& suspicion_report() const { return suspicion_report_; }
  [[nodiscard]] std::vector<NodeId> suspects() const;
  // The suspect that has not answered for longest, and since when.
  [[nodiscard]] std::optional<std::pair<NodeId, Instant>> oldest_suspect() const;
  // Neighbors and successors that have not answered the first probes. Sorted.
  [[nodiscard]] std::vector<NodeId> late(Instant now) const;
  // This node has several neighbors and suspects them all, so the fault is probably its own.
  [[nodiscard]] bool is_isolated() const { return isolated_; }

 private:
  struct Neighbor {
    PeerMonitor monitor;
    int ticks_to_heartbeat = 0;
    bool wants_answer = false;
    bool wants_probe = false;
    bool lost_heartbeat = false;
    std::optional<Instant> silent_since;  // While it is suspected.
  };

  [[nodiscard]] Neighbor* find(NodeId node);
  void on_non_neighbor(Instant now, NodeId from, const Heartbeat& heartbeat, Duration congestion);
  // When we sent the heartbeat that this one echoes. Empty if the echo lies in the future.
  [[nodiscard]] std::optional<Instant> echoed_by(Instant now, const Heartbeat& heartbeat) const;
  void notice_own_stall(Instant now);
  void restart_clocks(Instant now);
  void send_heartbeat(Instant now, Neighbor& neighbor, bool is_tick, Effects& out);
  void answer_non_neighbors(Instant now, Effects& out);
  void update_suspicion_report(Instant now);

  Settings settings_;
  Instant start_;
  std::vector<Neighbor> neighbors_;
  std::map<NodeId, PeerMonitor> successors_;
  std::vector<std::pair<NodeId, Heartbeat>> for_non_neighbors_;
  int ticks_per_heartbeat_ = 1;
  Instant next_tick_;
  Instant last_running_;
  bool isolated_ = false;
  SuspicionReport suspicion_report_;
};

}  // namespace tocsin::protocol
