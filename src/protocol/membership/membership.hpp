#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/detector/failure_detector.hpp"
#include "protocol/detector/heartbeat.hpp"
#include "protocol/effects.hpp"
#include "protocol/leases/grants.hpp"
#include "protocol/leases/lease.hpp"
#include "protocol/leases/roll_caller.hpp"
#include "protocol/membership/messages.hpp"
#include "protocol/membership/view_consensus.hpp"
#include "protocol/overlay.hpp"
#include "protocol/paths/path_monitor.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// These tolerate loss, and are handled on arrival, whatever view they were sent in.
using MembershipMessage =
    std::variant<Heartbeat, ProbeRequest, paxos::PaxosMessage, PathPing, RollMessage>;

// The membership service. It passes evidence from the failure detector and the path monitor to the
// consensus on views, installs the views that are committed, and reports the lease under which
// local ranks run.
class Membership {
 public:
  class Host {
   public:
    virtual void send_unreliably(NodeId to, const MembershipMessage& message) = 0;
    // A reply is expected to the message just sent. If none comes, the link tries a detour.
    virtual void expect_answer(Instant now, NodeId from) = 0;
    virtual void send_probe(NodeId to, const LossProbe& probe) = 0;
    [[nodiscard]] virtual Duration congestion(NodeId peer) const = 0;
    [[nodiscard]] virtual Duration least_delay(NodeId peer) const = 0;
    [[nodiscard]] virtual Duration round_trip(NodeId peer) const = 0;
    // Must apply the change to the overlay.
    virtual void enter_view(const ViewChanged& change) = 0;
    virtual void report(Event event) = 0;
    virtual void stop(MustExit exit) = 0;

   protected:
    ~Host() = default;
  };

  Membership(Host& host, const Settings& settings, const Overlay& overlay, Instant now,
             std::span<const ViewChange> history);

  void on_message(Instant now, NodeId from, const MembershipMessage& message);
  void on_probe_result(Instant now, NodeId node, ProbeResult result);
  // There is a hint that the node's agent is dead, so ask its witnesses to probe it now.
  void request_probe(Instant now, NodeId node);

  void advance(Instant now);
  [[nodiscard]] Instant next_deadline() const;
  // The neighbors that do not answer, and any other nodes that the job waits for.
  [[nodiscard]] std::vector<NodeId> suspects() const;
  [[nodiscard]] std::optional<NetworkWait> network_wait(Instant now) const;
  [[nodiscard]] std::uint32_t view() const { return view_; }
  [[nodiscard]] const ViewLog& log() const { return consensus_.log(); }

  // For inputs and queries that concern only one part.
  [[nodiscard]] PathMonitor& paths() { return paths_; }
  [[nodiscard]] paxos::ViewConsensus& consensus() { return consensus_; }
  [[nodiscard]] bool wants_commits_frozen() const { return consensus_.wants_commits_frozen(view_); }

 private:
  void enter_new_views(Instant now);
  void run_detector(Instant now);
  void run_path_monitor(Instant now);
  // Has the detector probe the nodes that would become neighbors if the late ones were evicted.
  void choose_successors(Instant now);
  void on_heartbeat(Instant now, NodeId from, const Heartbeat& heartbeat);
  void on_roll_message(Instant now, NodeId from, const RollMessage& message);
  void send_roll_message(Instant now, NodeId to, const RollMessage& message);
  void run_roll_calls(Instant now);
  void update_lease(Instant now);

  Host& host_;
  const Overlay& overlay_;
  NodeId self_;
  Duration silence_limit_;
  FailureDetector detector_;
  PathMonitor paths_;
  Grants grants_;
  paxos::ViewConsensus consensus_;
  Lease lease_;
  RollCaller roll_caller_;
  RollApplicant roll_applicant_;

  std::uint32_t view_ = 0;
  Instant reported_lease_{};
  std::optional<std::vector<NodeId>> late_;  // The late peers as of the last `choose_successors`.
  std::map<NodeId, Instant> probe_request_allowed_;
};

}  // namespace tocsin::protocol
