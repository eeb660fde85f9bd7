#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/detector/eviction_decision.hpp"
#include "protocol/detector/suspicion.hpp"
#include "protocol/leases/grants.hpp"
#include "protocol/membership/messages.hpp"
#include "protocol/membership/proposer.hpp"
#include "protocol/membership/quorum.hpp"
#include "protocol/membership/quorum_loss_timer.hpp"
#include "protocol/membership/view_log.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol::paxos {

// Consensus on the sequence of views. It guarantees that all nodes install the same views in the
// same order, so a partition never yields two jobs. Each view is chosen by one instance of
// single-decree Paxos (Lamport, "Paxos Made Simple") among the members of the view before. This
// class is the acceptor and the learner, and starts a Proposer when needed. Quorum and Proposer
// describe the departures from Paxos.
//
// There is no standing leader, and no traffic until some node has a pending change: a suspicion, a
// bad path, a leave notice, a claim to a seat, or a proposal that it has accepted and not seen
// committed. That node asks the preferred proposers to start a ballot. Each candidate waits longer
// the later it is in the proposer order, so that ballots seldom compete.
//
// Timeouts only decide when to start a ballot, what to propose and when to commit it. That all
// nodes agree does not depend on them.
class ViewConsensus {
 public:
  ViewConsensus(const Settings& settings, WitnessesOf witnesses_of, Grants& grants,
                std::span<const ViewChange> history = {});
  ViewConsensus(const ViewConsensus&) = delete;
  ViewConsensus& operator=(const ViewConsensus&) = delete;

  // For every datagram from a member.
  void on_contact(Instant now, NodeId from, std::uint32_t senders_view);
  void on_message(Instant now, NodeId from, const PaxosMessage& message);
  void on_proxy_leave(Instant now, const ProxyLeave& proxy_leave);
  // A machine asks to be let in. The claim is forgotten unless the machine keeps repeating it.
  void on_claim(Instant now, const Application& application);
  // An isolated node still replies to a Prepare, but starts no ballot for its suspicions.
  void on_suspicion_report(Instant now, const SuspicionReport& report, bool isolated);

  void set_path_reports(std::vector<PathReport> paths) { health_.paths = std::move(paths); }
  void set_port_load(PortLoad load) { health_.load = load; }
  // A node that holds back its traffic needs a proposer, to end that as soon as possible.
  void set_holding(bool is_holding) { is_holding_ = is_holding; }
  void set_workload(const Workload& workload) {
    health_.survives_evictions = workload.survives_evictions;
    health_.checkpoint_need = workload.checkpoint_need;
    is_resumed_if_it_ends_ = workload.is_resumed_if_it_ends;
  }
  void set_inventory(checkpoints::Inventory inventory) { health_.inventory = std::move(inventory); }
  void set_frozen_commits(FrozenCommits commits) { frozen_commits_ = std::move(commits); }
  void leave();

  // Returns what there is to send.
  [[nodiscard]] std::vector<std::pair<NodeId, PaxosMessage>> advance(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // What the proposer has last said about the job's traffic, if anything since the last call.
  [[nodiscard]] HoldOrder take_hold_order() { return std::exchange(hold_order_, HoldOrder::none); }
  // Empty if it has not changed since the last call.
  [[nodiscard]] std::optional<SavedAcceptorState> take_new_saved_state();

  // Never holds a change that evicts this node. The node learns of that when others fence it.
  [[nodiscard]] const ViewLog& log() const { return log_; }
  // The nodes that are asked first to start a ballot.
  [[nodiscard]] const std::vector<NodeId>& preferred_proposers() const {
    return state_->preferred_proposers;
  }
  [[nodiscard]] const QuorumLossTimer& quorum_loss() const { return quorum_loss_; }
  [[nodiscard]] const HolderWait& holder_wait() const { return holder_wait_; }
  [[nodiscard]] bool is_leaving() const { return own_leave_notice_.has_value(); }
  [[nodiscard]] bool has_accepted_own_eviction() const;
  // This node has no majority, and so many members' hosts have asked to join that the rest cannot
  // form one. In a job that is resumed if it ends, it is enough that those hosts are a majority
  // together with the members in reach. To give up is always safe, so each node decides alone.
  [[nodiscard]] bool is_past_waiting(Instant now) const;
  // From when this node would blame another, until its store has been told of the next view.
  [[nodiscard]] bool wants_commits_frozen(std::uint32_t view_of_store) const;

 private:
  void handle(Instant now, NodeId from, const PaxosBody& body);
  // The acceptor: phase 1 and phase 2.
  void on_prepare(Instant now, const Prepare& prepare);
  void on_accept_request(Instant now, const Proposal& proposal);
  void on_leave_notice(Instant now, const LeaveNotice& notice);
  void on_catch_up(const CatchUp& catch_up);
  [[nodiscard]] bool try_promise(Instant now, Ballot ballot);
  void on_competing_ballot(Instant now, Ballot ballot);
  void send_promise();
  void send_accepted(Instant now);

  [[nodiscard]] bool has_pending_change() const;
  void request_proposal(Instant now);
  void run_proposer(Instant now);
  void send_leave_notice(Instant now);
  void send_catch_up(NodeId to, std::uint32_t after);
  bool install(const ViewChange& change);
  void send(NodeId to, PaxosBody body);

  // The state of one Paxos instance. It is reset with each view.
  struct ViewState {
    AcceptorState acceptor;
    std::uint32_t highest_round = 0;
    std::optional<Proposer> proposer;
    std::vector<NodeId> preferred_proposers;
    std::size_t proposer_order = 0;
    Instant defer_until{};    // Another proposer's ballot is in progress.
    Instant idle_until{};     // Our last ballot was abandoned.
    Instant backoff_until{};  // Our ballots were preempted more than once.
    bool was_interrupted = false;
    bool promise_pending = false;
    bool accepted_pending = false;
    bool has_blamed = false;     // In a proposal of ours, which any later ballot may still choose.
    std::set<NodeId> restarted;  // Members from whose addresses a claim has come.
    std::size_t members_in_reach = 1;  // By the latest ballot that found no quorum.
    Instant requested_until{};
    Instant next_resend{};
    std::optional<Instant> propose_at;  // When we start a ballot, if nobody else has.
  };
  void reset_view_state();

  JobId job_;
  NodeId self_;
  Duration silence_limit_;
  WitnessesOf witnesses_of_;
  Grants& grants_;
  ViewLog log_;
  Quorum quorum_;
  QuorumLossTimer quorum_loss_;
  HolderWait holder_wait_;
  std::optional<ViewState> state_;

  SuspicionReport suspicion_report_;
  HealthReport health_;
  struct OpenClaim {
    Application application;
    Instant expires;
  };
  std::map<std::uint64_t, OpenClaim> claims_;  // By nonce.
  FrozenCommits frozen_commits_;
  HoldOrder hold_order_ = HoldOrder::none;
  bool is_holding_ = false;
  bool isolated_ = false;
  bool is_resumed_if_it_ends_ = false;
  std::optional<LeaveNotice> own_leave_notice_;
  bool is_being_evicted_ = false;  // The next view evicts this node.
  using SavedStateVersion = std::tuple<std::uint32_t, Ballot, Ballot>;  // View, promised, accepted.
  std::optional<SavedStateVersion> saved_version_;

  std::uint64_t promise_count_ = 0;
  Instant catch_up_request_allowed_{};
  std::vector<std::pair<NodeId, PaxosMessage>> outbox_;
  std::vector<PaxosMessage> to_self_;
};

}  // namespace tocsin::protocol::paxos
