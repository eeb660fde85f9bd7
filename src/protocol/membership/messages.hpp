// The Paxos messages by which nodes choose the next view (see view_consensus.hpp). Any of them may
// be lost, duplicated or reordered.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/detector/suspicion.hpp"
#include "protocol/leases/messages.hpp"
#include "protocol/membership/holder_wait.hpp"
#include "protocol/membership/view_log.hpp"
#include "protocol/paths/messages.hpp"

namespace tocsin::protocol::paxos {

// A node with a pending change sends a ProposalRequest to this many nodes, the first in proposer
// order, and repeats it at this interval.
inline constexpr std::size_t preferred_proposer_count = 4;
inline constexpr Duration resend_interval = 100ms;

// A change must fit in the single datagram of a LeaveProxy, as an accepted proposal and once more
// as a missed view.
inline constexpr std::size_t admissions_per_change_max = 4;

struct Ballot {
  std::uint32_t round = 0;  // Counts from 1 in each view.
  NodeId proposer{};

  friend auto operator<=>(const Ballot&, const Ballot&) = default;
  static auto fields(auto& self) { return std::tie(self.round, self.proposer); }
};

// Paxos phase 2a: the accept request.
struct Proposal {
  Ballot ballot;
  ViewChange change;

  static auto fields(auto& self) { return std::tie(self.ballot, self.change); }
};

// The Paxos acceptor's state for the next view.
struct AcceptorState {
  Ballot promised;
  std::optional<Proposal> accepted;

  static auto fields(auto& self) { return std::tie(self.promised, self.accepted); }
};

// Says that a node has left, and will never vote again, so that quorums can be counted without it.
// That is safe only because the notice carries the node's final acceptor state (see Quorum).
struct LeaveNotice {
  NodeId node{};
  std::uint32_t view = 0;  // The view of `acceptor`. The node has not voted in later views.
  AcceptorState acceptor;
  EvictionCause cause = EvictionCause::left;

  static auto fields(auto& self) {
    return std::tie(self.node, self.view, self.acceptor, self.cause);
  }
};

// What a LeaveProxy needs in order to send a leave notice for a dead agent. It stays on the node.
struct SavedAcceptorState {
  JobId job{};
  Bytes changes;               // See ViewLog::encoded.
  AcceptorState acceptor;      // For the view that follows `changes`.
  std::optional<NodeId> seat;  // The supervisor of a node that has joined does not know its id.

  // Bounds the encoded size. A node is evicted at most once in `changes` and once in `acceptor`,
  // and admitted in only one of them.
  [[nodiscard]] static std::size_t size_max(std::size_t node_count) {
    constexpr std::size_t per_newcomer =
        32 + SeatClaim::name_size_max + SeatClaim::address_size_max;
    return 64 + 16 * node_count + per_newcomer * admissions_max;
  }
  static auto fields(auto& self) {
    return std::tie(self.job, self.changes, self.acceptor, self.seat);
  }
};

// Asks a preferred proposer to start a ballot.
struct ProposalRequest {};

enum class ProposerState : std::uint8_t { preparing, no_quorum, has_quorum, abandoned };

// Paxos phase 1a. It is resent until the proposer moves on to phase 2 or abandons the ballot.
struct Prepare {
  Ballot ballot;
  ProposerState state = ProposerState::preparing;
  bool has_your_promise = false;
  std::uint32_t no_quorum_milliseconds = 0;
  HoldOrder hold = HoldOrder::none;
  std::optional<AwaitedHolders> awaited;  // Empty while the proposer cannot tell.
  std::uint32_t promise_count = 0;

  static auto fields(auto& self) {
    return std::tie(self.ballot, self.state, self.has_your_promise, self.no_quorum_milliseconds,
                    self.hold, self.awaited, self.promise_count);
  }
};

// A claim that a member passes on.
struct Application {
  SeatClaim claim;
  // The member that had the same address. The host has restarted, so that one will never return.
  std::optional<NodeId> predecessor;

  static auto fields(auto& self) { return std::tie(self.claim, self.predecessor); }
};

// Paxos phase 1b. It also carries the acceptor's evidence and requests, from which the proposer
// builds the view change. It is sent again when those change.
struct Promise {
  AcceptorState acceptor;
  // Counts up, so that a late promise cannot restore a withdrawn suspicion.
  std::uint64_t serial = 0;
  SuspicionReport suspicion_report;
  std::vector<LeaveNotice> leave_notices;
  HealthReport health;
  std::vector<Application> claims;  // Of the machines that are asking this acceptor to be let in.

  static auto fields(auto& self) {
    return std::tie(self.acceptor, self.serial, self.suspicion_report, self.leave_notices,
                    self.health, self.claims);
  }
};

// Paxos phase 2b.
struct Accepted {
  Ballot ballot;
  OutstandingGrants grants;

  static auto fields(auto& self) { return std::tie(self.ballot, self.grants); }
};

// The acceptor has promised a higher ballot.
struct Rejected {
  Ballot promised;

  static auto fields(auto& self) { return std::tie(self.promised); }
};

struct CatchUpRequest {};

// Committed changes, of which the first applies to view `after`. This is also how a proposer tells
// the learners what was chosen.
struct CatchUp {
  std::uint32_t after = 0;
  std::vector<ViewChange> changes;

  static auto fields(auto& self) { return std::tie(self.after, self.changes); }
};

// A leave notice from a LeaveProxy, with the views that the receiver lacks and needs to use it.
struct ProxyLeave {
  CatchUp missed;
  LeaveNotice leave_notice;

  static auto fields(auto& self) { return std::tie(self.missed, self.leave_notice); }
};

using PaxosBody = std::variant<ProposalRequest, Prepare, Promise, Proposal, Accepted, Rejected,
                               LeaveNotice, CatchUpRequest, CatchUp>;

struct PaxosMessage {
  std::uint32_t view = 0;  // The sender's.
  PaxosBody body;

  [[nodiscard]] bool wants_answer() const {
    const auto* prepare = std::get_if<Prepare>(&body);
    return prepare != nullptr ? !prepare->has_your_promise : std::holds_alternative<Proposal>(body);
  }
  static auto fields(auto& self) { return std::tie(self.view, self.body); }
};

}  // namespace tocsin::protocol::paxos
