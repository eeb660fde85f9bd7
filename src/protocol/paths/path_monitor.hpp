#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/effects.hpp"
#include "protocol/overlay.hpp"
#include "protocol/paths/messages.hpp"
#include "protocol/paths/path.hpp"
#include "protocol/paths/stalled_links.hpp"
#include "protocol/paths/traffic_hold.hpp"
#include "protocol/paths/workload.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// Detects gray failures: paths that carry heartbeats but not the program's data. It only measures
// paths. The Paxos proposer compares the measurements of all nodes (see blame.hpp).
//
// This follows Pingmesh (SIGCOMM 2015) in testing a mesh of paths with the kind of traffic that
// matters, and departs from it in doing so only on demand:
//
//   idle         every few seconds one TCP test to a neighbor, and to the nodes that calls wait for
//   suspicion    a lost heartbeat, a slow TCP test or a stalled data link: that path is tested
//   survey       the path looks bad: every node tests all its overlay links, for comparison
//
// Pings carry the request for a survey from node to node. The survey ends when no suspected path
// looks bad any more. A congested path gets only the pings: the tests would measure a queue, and
// add to it.
class PathMonitor {
 public:
  struct Effects {
    std::vector<std::pair<NodeId, PathPing>> pings;
    std::vector<std::pair<NodeId, LossProbe>> probes;
    std::vector<NodeId> tcp_tests;
    // A link to that peer has been stalled for the outage timeout, and the peer is alive.
    std::optional<NodeId> outage;
    bool joined_hold = false;  // Because a peer has begun one.
  };

  using CongestionCheck = std::function<bool(NodeId peer)>;
  PathMonitor(const Settings& settings, const Overlay& overlay, Instant now,
              CongestionCheck is_congested, std::span<const ViewChange> history);

  void on_heartbeat_lost(Instant now, NodeId peer);
  void on_link_stalled(Instant now, NodeId peer, Instant since);
  void on_corrupt_record(Instant now, NodeId peer);
  void set_workload(Instant now, const Workload& workload);
  void set_port_rate(Instant now, PortRate rate);
  void on_tcp_test_ended(Instant now, NodeId peer, bool is_intact);
  void on_segments_counted(Instant now, NodeId peer, SegmentCount segments);
  void on_ping(Instant now, NodeId from, const PathPing& ping, Duration round_trip);
  void on_probe(Instant now, NodeId from, const LossProbe& probe);
  void on_view(const ViewChange& change);

  // Returns whether `reports` may have changed.
  bool advance(Instant now, Effects& out);
  // Instant::max() while idle, since heartbeats cause calls of `advance` often enough.
  [[nodiscard]] Instant next_deadline() const;

  [[nodiscard]] std::vector<PathReport> reports(Instant now) const;
  [[nodiscard]] PortLoad load(Instant now) const;
  [[nodiscard]] TrafficHold& hold() { return hold_; }
  // The oldest call or stalled link that a path is holding up, going by fresh evidence.
  [[nodiscard]] std::optional<NetworkWait> longest_wait(Instant now) const;

 private:
  struct Test {
    Path path;
    std::optional<Instant> suspected_since;
    Instant last_request = Instant::min();  // From the peer.
    std::uint8_t survey_hops = 0;           // In that request.
    bool peer_holds = true;  // As of the last round. A hold that is under way is not joined.
    bool is_active = false;  // This node reports the result, and is not only answering the peer.
  };
  // A bad path that no data link needs, and for which no node was blamed, is not tested again for a
  // time that doubles.
  struct Backoff {
    Instant until;
    Duration length{};
  };

  [[nodiscard]] bool is_peer(NodeId node) const {
    return node != settings_.self && overlay_.contains(node);
  }
  [[nodiscard]] bool is_busy(Instant now) const {
    return last_busy_ >= now - thresholds::busy_port_memory;
  }
  [[nodiscard]] bool holds_up_data(Instant now, NodeId peer) const;
  [[nodiscard]] bool are_most_paths_doubtful(Instant now) const;
  [[nodiscard]] bool drops_tails(Instant now) const;
  [[nodiscard]] bool may_load_explain_trouble(Instant now) const;
  void run_spot_tests(Instant now, Effects& out);
  void on_evicted(NodeId node);
  void run_round(Instant now, Effects& out);
  void follow_stalled_links(Instant now, Effects& out);
  void suspect(Instant now, NodeId peer);
  void review_suspicion(Instant now, NodeId peer, Test& test);
  [[nodiscard]] std::uint8_t survey_hops(Instant now) const;
  void probe(Instant now, NodeId peer, Test& test, std::uint8_t hops, Effects& out);
  Test& test_of(Instant now, NodeId peer);
  [[nodiscard]] std::uint64_t round_at(Instant now) const;

  Settings settings_;
  const Overlay& overlay_;
  // The overlay at its full degree. Fewer paths could not tell a rack from the nodes next to it.
  Overlay surveyed_;
  CongestionCheck is_congested_;
  Duration window_;
  Instant start_;
  Instant next_round_;
  std::map<NodeId, Test> tests_;
  std::map<NodeId, Backoff> backoffs_;
  StalledLinks stalled_links_;
  TrafficHold hold_;
  std::map<NodeId, Instant> awaited_;  // See Workload.
  std::vector<NodeId> on_same_machine_;
  bool is_tracing_ = false;  // See Tracing.
  Instant last_busy_ = Instant::min();
  PortRate port_rate_;
  Instant last_loaded_ = Instant::min();
  Instant loss_test_allowed_;
  Instant next_background_test_;
  std::size_t background_tests_begun_;
  Instant next_awaited_test_;
  std::map<NodeId, Instant> spot_tests_;  // When each began.
};

}  // namespace tocsin::protocol
