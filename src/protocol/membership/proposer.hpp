#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/detector/eviction_decision.hpp"
#include "protocol/leases/grants.hpp"
#include "protocol/leases/lease_wait.hpp"
#include "protocol/membership/messages.hpp"
#include "protocol/membership/quorum.hpp"
#include "protocol/membership/quorum_loss_timer.hpp"
#include "protocol/membership/view_log.hpp"
#include "protocol/paths/blame.hpp"

namespace tocsin::protocol::paxos {

using Outbox = std::vector<std::pair<NodeId, PaxosBody>>;
// Empty unless the checkpoint store of the proposer's own node has stopped further commits.
using FrozenCommits = std::optional<checkpoints::PossibleCommits>;

// How often a proposer resends its prepare or accept request to all members.
inline constexpr Duration resend_all_interval = 250ms;
// A ballot that finds nothing to propose is abandoned after this long, since another proposer may
// reach nodes that this one cannot.
inline constexpr Duration ballot_duration_max = 2500ms;

// The proposer of one ballot of single-decree Paxos. The acceptor and the learner are in
// ViewConsensus.
//
//   phase 1   send Prepare to all members, and wait for a Promise from a quorum   count_promises
//   choose    the accepted proposal with the highest ballot, or else a new one    choose_change
//   phase 2   send the Proposal, and wait for Accepted from a quorum
//   commit    wait until no node that it evicts can hold a lease                  committed
//
// It departs from Paxos in that phase 1 also gathers the evidence for the value. Promises carry
// suspicion reports and path reports, and a suspect that promises is evidently alive. So an
// eviction rests only on fresh reports, made while the proposer is in touch with a majority. Phase
// 1 stays open while that evidence is incomplete, and the ballot is abandoned if there is nothing
// to propose.
class Proposer {
 public:
  // The references must outlive the proposer.
  Proposer(const ViewLog& log, const Quorum& quorum, const WitnessesOf& witnesses_of,
           QuorumLossTimer& quorum_loss, HolderWait& holder_wait,
           const FrozenCommits& frozen_commits, const Grants& grants, Ballot ballot, Instant now);

  void on_promise(Instant now, NodeId from, const Promise& promise);
  void on_accepted(Instant now, NodeId from, const Accepted& accepted);

  void advance(Instant now, Outbox& out);
  [[nodiscard]] Instant next_deadline() const;

  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] bool has_majority() const { return state_ == ProposerState::has_quorum; }
  [[nodiscard]] bool has_proposed() const { return proposed_.has_value(); }
  // It has found a node to evict for a bad path, which it does only while commits are frozen.
  [[nodiscard]] bool would_blame() const { return would_blame_; }
  // The change once a quorum has accepted it, and null until then.
  [[nodiscard]] const ViewChange* chosen() const;
  // The same change once it may take effect, and null until then.
  [[nodiscard]] const ViewChange* committed(Instant now) const;
  // The ballot has been abandoned, and this object can be destroyed.
  [[nodiscard]] bool is_over() const { return state_ == ProposerState::abandoned; }

 private:
  struct LastPromise {
    std::uint64_t serial = 0;
    Instant at;
  };

  void count_promises(Instant now);
  void choose_change(Instant now, Outbox& out);
  void recheck_crashed(Instant now);
  [[nodiscard]] EvictionDecision evaluate_suspicions(Instant now, Outbox& out);
  // Takes the nodes that the job must wait for out of the decision (paths/checkpoint_guard.hpp).
  void keep_holders(Instant now, EvictionDecision& decision);
  // While it waits, lets in the hosts that have restarted, since their disks may end the wait.
  void readmit_restarted(ViewChange& change) const;
  [[nodiscard]] std::vector<Eviction> blame_bad_paths(Instant now);
  [[nodiscard]] std::vector<Admission> choose_admissions() const;
  [[nodiscard]] bool has_bad_path() const;
  [[nodiscard]] bool is_idle() const;
  void propose(Instant now, ViewChange change, Outbox& out);
  void abandon(Instant now, Outbox& out);
  void resend_to_all(Instant now, Outbox& out);
  [[nodiscard]] Prepare prepare_for(Instant now, NodeId node) const;

  const ViewLog& log_;
  const Quorum& quorum_;
  const WitnessesOf& witnesses_of_;
  QuorumLossTimer& quorum_loss_;
  HolderWait& holder_wait_;
  const FrozenCommits& frozen_commits_;
  Ballot ballot_;
  ProposerState state_ = ProposerState::preparing;
  Instant phase_began_;
  Instant last_advanced_;
  Duration collection_length_{};
  Instant collection_ends_;
  Instant next_evaluation_;
  std::optional<Instant> first_declared_failed_;

  std::map<NodeId, SuspicionReport> suspicion_reports_;
  std::set<NodeId> rechecked_;
  HealthReports health_;
  std::map<std::uint64_t, Application> claims_;  // By nonce.
  std::vector<Eviction> withheld_;               // By `keep_holders`, in the last evaluation.
  Instant withheld_until_;
  Instant next_blame_;
  bool would_blame_ = false;
  HoldOrder hold_order_ = HoldOrder::none;
  std::map<NodeId, LastPromise> last_promises_;
  std::optional<Proposal> highest_accepted_;

  std::optional<ViewChange> proposed_;
  LeaseWait lease_wait_;

  Instant next_burst_;
  Instant resend_began_;
  std::size_t resent_ = 0;
};

}  // namespace tocsin::protocol::paxos
