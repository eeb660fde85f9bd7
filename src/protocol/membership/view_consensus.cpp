#include "protocol/membership/view_consensus.hpp"

#include <algorithm>
#include <bit>
#include <set>

#include "base/overloaded.hpp"
#include "protocol/detector/timing.hpp"

namespace tocsin::protocol::paxos {
namespace {

// The number of nodes that may start a ballot doubles with each interval of this length.
constexpr Duration proposer_stagger = 120ms;
constexpr Duration request_lifetime = 500ms;
constexpr Duration claim_lifetime = 1s;
constexpr Duration defer_time = 3 * resend_all_interval + 50ms;
// After abandoning a ballot, a proposer lets others go first for this long, since the fault may be
// in its own links.
constexpr Duration idle_time = 8s;
constexpr int backoff_steps = 4;
constexpr Duration catch_up_request_interval = 20ms;
constexpr std::size_t catch_up_size_max = 16;

}  // namespace

ViewConsensus::ViewConsensus(const Settings& settings, WitnessesOf witnesses_of, Grants& grants,
                             std::span<const ViewChange> history)
    : job_(settings.job),
      self_(settings.self),
      silence_limit_(timing::silence_limit(settings)),
      witnesses_of_(std::move(witnesses_of)),
      grants_(grants),
      log_(settings.node_count, history),
      quorum_(log_),
      quorum_loss_(settings.outage_timeout, silence_limit_) {
  reset_view_state();
}

void ViewConsensus::on_contact(Instant now, NodeId from, std::uint32_t senders_view) {
  if (senders_view > log_.view() && now >= catch_up_request_allowed_) {
    catch_up_request_allowed_ = now + catch_up_request_interval;
    send(from, CatchUpRequest{});
  }
}

void ViewConsensus::on_message(Instant now, NodeId from, const PaxosMessage& message) {
  if (!log_.is_member(from)) return;
  if (const auto* catch_up = std::get_if<CatchUp>(&message.body)) {
    on_catch_up(*catch_up);
  } else if (message.view == log_.view()) {
    handle(now, from, message.body);
  } else if (message.view < log_.view() && !std::holds_alternative<Accepted>(message.body)) {
    send_catch_up(from, message.view);
  }
}

void ViewConsensus::on_proxy_leave(Instant now, const ProxyLeave& proxy_leave) {
  on_catch_up(proxy_leave.missed);
  on_leave_notice(now, proxy_leave.leave_notice);
}

void ViewConsensus::on_claim(Instant now, const Application& application) {
  const auto& [claim, predecessor] = application;
  // The last node at the address of a request that comes this late is the machine's new self.
  if (log_.has_admitted(claim)) return;
  if (predecessor && log_.is_member(*predecessor)) {
    if (*predecessor != self_) state_->restarted.insert(*predecessor);
    // A host that has come back quickly waits for the eviction of its old self.
    if (!holder_wait_.awaits(*predecessor)) return;
  }
  // A new machine cannot be let in during that wait, and must not crowd out those that can.
  if (!predecessor && holder_wait_.is_on()) return;
  const bool has_room = claims_.size() < admissions_per_change_max || claims_.contains(claim.nonce);
  if (has_room && log_.may_admit(claim)) claims_[claim.nonce] = {application, now + claim_lifetime};
}

void ViewConsensus::on_suspicion_report(Instant now, const SuspicionReport& report, bool isolated) {
  if (isolated_ && !isolated) quorum_loss_.on_majority();
  isolated_ = isolated;
  if (isolated && std::ranges::any_of(report.suspicions, &Suspicion::has_timed_out)) {
    quorum_loss_.on_no_majority(now, 0s);
  }
  if (report == suspicion_report_) return;
  const bool matters = report.has_suspicions() || suspicion_report_.has_suspicions();
  // If the current proposer has crashed, stop deferring to it, and replace it without backing off.
  const NodeId proposer = state_->acceptor.promised.proposer;
  if (now < state_->defer_until && report.reports_crash_of(proposer) &&
      !suspicion_report_.reports_crash_of(proposer)) {
    state_->defer_until = now;
    state_->idle_until = now;
  }
  suspicion_report_ = report;
  if (matters && now < state_->defer_until && !own_leave_notice_) state_->promise_pending = true;
}

void ViewConsensus::leave() {
  if (own_leave_notice_) return;
  own_leave_notice_ = LeaveNotice{self_, log_.view(), state_->acceptor};
  state_->proposer.reset();
  state_->propose_at.reset();
  state_->promise_pending = false;
  state_->accepted_pending = false;
  state_->next_resend = {};
}

std::vector<std::pair<NodeId, PaxosMessage>> ViewConsensus::advance(Instant now) {
  // An evicted node normally exits as soon as it is fenced. This makes it exit at the outage
  // timeout if no node is left to fence it.
  if (is_being_evicted_) quorum_loss_.on_no_majority(now, 0s);
  holder_wait_.advance(now);
  std::erase_if(claims_, [now](const auto& each) { return each.second.expires < now; });
  do {
    for (const PaxosMessage& message : std::exchange(to_self_, {})) on_message(now, self_, message);
    if (own_leave_notice_) {
      send_leave_notice(now);
    } else {
      // The promise is sent here, and not when the Prepare arrives, because after a pause the
      // suspicion report is stale until the failure detector has run.
      if (std::exchange(state_->promise_pending, false)) send_promise();
      send_accepted(now);
      request_proposal(now);
      run_proposer(now);
    }
  } while (!to_self_.empty());
  return std::exchange(outbox_, {});
}

Instant ViewConsensus::next_deadline() const {
  if (!outbox_.empty() || !to_self_.empty() || state_->promise_pending || state_->accepted_pending)
    return {};
  if (state_->proposer) return state_->proposer->next_deadline();
  Instant deadline = state_->propose_at.value_or(Instant::max());
  if (own_leave_notice_ || has_pending_change()) deadline = std::min(deadline, state_->next_resend);
  return deadline;
}

std::optional<SavedAcceptorState> ViewConsensus::take_new_saved_state() {
  const AcceptorState& acceptor = state_->acceptor;
  const SavedStateVersion version{log_.view(), acceptor.promised,
                                  acceptor.accepted ? acceptor.accepted->ballot : Ballot{}};
  if (std::exchange(saved_version_, version) == version) return std::nullopt;
  return SavedAcceptorState{job_, log_.encoded(), acceptor, self_};
}

bool ViewConsensus::has_accepted_own_eviction() const {
  const std::optional<Proposal>& accepted = state_->acceptor.accepted;
  return accepted && std::ranges::count(accepted->change.evictions, self_, &Eviction::node) != 0;
}

bool ViewConsensus::is_past_waiting(Instant now) const {
  const std::set<NodeId>& restarted = state_->restarted;
  // A ballot may fail for a pause, which ends well before this.
  if (restarted.empty() || !quorum_loss_.lacks_quorum(now) ||
      quorum_loss_.duration(now) < silence_limit_)
    return false;
  const std::size_t in_reach = isolated_ ? 1 : state_->members_in_reach;
  if (is_resumed_if_it_ends_ && 2 * (in_reach + restarted.size()) > log_.members().size())
    return true;
  std::set<NodeId> others(log_.members().begin(), log_.members().end());
  for (const NodeId node : restarted) others.erase(node);
  return !quorum_.is_majority(others);
}

bool ViewConsensus::wants_commits_frozen(std::uint32_t view_of_store) const {
  if (view_of_store < log_.view()) return frozen_commits_.has_value();
  return state_->has_blamed || (state_->proposer && state_->proposer->would_blame());
}

void ViewConsensus::handle(Instant now, NodeId from, const PaxosBody& body) {
  if (own_leave_notice_) {
    const bool is_proposer =
        std::holds_alternative<Prepare>(body) || std::holds_alternative<Proposal>(body);
    if (is_proposer && from != self_) send(from, *own_leave_notice_);
    return;
  }
  std::optional<Proposer>& proposer = state_->proposer;
  std::visit(Overloaded{
                 [&](const ProposalRequest&) { state_->requested_until = now + request_lifetime; },
                 [&](const Prepare& prepare) {
                   if (prepare.ballot.proposer == from) on_prepare(now, prepare);
                 },
                 [&](const Promise& promise) {
                   for (const LeaveNotice& notice : promise.leave_notices) {
                     on_leave_notice(now, notice);
                   }
                   if (proposer) proposer->on_promise(now, from, promise);
                 },
                 [&](const Proposal& proposal) {
                   if (proposal.ballot.proposer == from) on_accept_request(now, proposal);
                 },
                 [&](const Accepted& accepted) {
                   if (proposer) proposer->on_accepted(now, from, accepted);
                 },
                 [&](const Rejected& rejected) { on_competing_ballot(now, rejected.promised); },
                 [&](const LeaveNotice& notice) { on_leave_notice(now, notice); },
                 [](const auto&) {},
             },
             body);
}

void ViewConsensus::on_prepare(Instant now, const Prepare& prepare) {
  if (prepare.ballot >= state_->acceptor.promised) hold_order_ = prepare.hold;
  if (prepare.state == ProposerState::abandoned) {
    if (prepare.ballot == state_->acceptor.promised) state_->defer_until = now;
    return;
  }
  if (!try_promise(now, prepare.ballot)) return;
  if (!prepare.has_your_promise || suspicion_report_.has_suspicions() || !health_.paths.empty() ||
      has_pending_change()) {
    state_->promise_pending = true;
  }
  // A proposer that does not receive our promises must neither keep us deferring to it, nor
  // convince us that there is no quorum.
  if (!prepare.has_your_promise) return;
  state_->defer_until = now + defer_time;
  if (prepare.awaited) holder_wait_.renew(now, *prepare.awaited);
  if (prepare.state == ProposerState::has_quorum) quorum_loss_.on_majority();
  if (prepare.state == ProposerState::no_quorum) {
    quorum_loss_.on_no_majority(now, std::chrono::milliseconds(prepare.no_quorum_milliseconds));
    state_->members_in_reach = prepare.promise_count;
  }
}

void ViewConsensus::on_accept_request(Instant now, const Proposal& proposal) {
  if (!try_promise(now, proposal.ballot)) return;
  state_->acceptor.accepted = proposal;
  state_->defer_until = now + defer_time;
  state_->accepted_pending = true;
}

void ViewConsensus::on_leave_notice(Instant now, const LeaveNotice& notice) {
  const bool was_known = quorum_.has_left(notice.node);
  quorum_.add(notice);
  if (!was_known && quorum_.has_left(notice.node)) grants_.on_leave_notice(now);
  // Stop deferring to a proposer that has left.
  const Ballot awaited = state_->acceptor.promised;
  if (awaited.round > 0 && quorum_.has_left(awaited.proposer)) state_->defer_until = now;
}

void ViewConsensus::on_catch_up(const CatchUp& catch_up) {
  if (catch_up.after > log_.view()) return;
  while (log_.view() - catch_up.after < catch_up.changes.size()) {
    if (!install(catch_up.changes[log_.view() - catch_up.after])) return;
  }
}

bool ViewConsensus::try_promise(Instant now, Ballot ballot) {
  Ballot& promised = state_->acceptor.promised;
  if (ballot < promised) {
    send(ballot.proposer, Rejected{promised});
    return false;
  }
  if (ballot > promised) {
    promised = ballot;
    state_->defer_until = now + defer_time;
    on_competing_ballot(now, ballot);
  }
  return true;
}

void ViewConsensus::on_competing_ballot(Instant now, Ballot ballot) {
  state_->highest_round = std::max(state_->highest_round, ballot.round);
  if (!state_->proposer || ballot <= state_->proposer->ballot()) return;
  // A proposer that keeps preempting ballots which had a quorum does not receive them, and probably
  // cannot reach a quorum itself. Backing off until its ballot ends avoids dueling proposers.
  if (state_->proposer->has_majority() && std::exchange(state_->was_interrupted, true)) {
    state_->backoff_until = now + ballot_duration_max + defer_time;
    state_->idle_until = now + idle_time;
  }
  state_->proposer.reset();
  state_->defer_until = now + defer_time;
}

void ViewConsensus::send_promise() {
  Promise promise{.acceptor = state_->acceptor,
                  .serial = ++promise_count_,
                  .suspicion_report = suspicion_report_,
                  .health = health_};
  for (const auto& [node, notice] : quorum_.leave_notices()) {
    promise.leave_notices.push_back(notice);
  }
  for (const auto& [nonce, open] : claims_) promise.claims.push_back(open.application);
  send(state_->acceptor.promised.proposer, std::move(promise));
}

// The grants enter a view a moment after the log does.
void ViewConsensus::send_accepted(Instant now) {
  if (grants_.view() != log_.view() || !std::exchange(state_->accepted_pending, false)) return;
  const Proposal& accepted = *state_->acceptor.accepted;
  send(accepted.ballot.proposer, Accepted{accepted.ballot, grants_.accept(now, accepted.change)});
}

bool ViewConsensus::has_pending_change() const {
  return !quorum_.leave_notices().empty() ||
         (!isolated_ && (suspicion_report_.needs_proposer() || health_.has_bad_path() ||
                         is_holding_ || !claims_.empty() || state_->acceptor.accepted));
}

void ViewConsensus::request_proposal(Instant now) {
  ViewState& state = *state_;
  const bool has_no_proposer = !state.proposer && now >= state.defer_until;
  if (has_pending_change() && now >= state.next_resend) {
    state.next_resend = now + resend_interval;
    if (has_no_proposer) {
      for (const NodeId node : state.preferred_proposers) send(node, ProposalRequest{});
    }
  }
  const bool is_requested = now < state.requested_until && !isolated_;
  if (!has_no_proposer || !(has_pending_change() || is_requested)) {
    return state.propose_at.reset();
  }
  // Nodes that have left lose their place in the proposer order, so we may move up.
  std::size_t position = state.proposer_order;
  for (std::size_t ahead = 0; ahead < std::min(state.proposer_order, preferred_proposer_count);
       ++ahead) {
    if (quorum_.has_left(state.preferred_proposers[ahead])) --position;
  }
  const int delay_steps =
      static_cast<int>(std::bit_width(position)) + (now < state.idle_until ? backoff_steps : 0);
  state.propose_at = std::min(state.propose_at.value_or(Instant::max()),
                              std::max(now, state.backoff_until) + delay_steps * proposer_stagger);
  if (now < *state.propose_at) return;
  state.propose_at.reset();
  on_competing_ballot(now, quorum_.last_acceptor_state().promised);
  state.proposer.emplace(log_, quorum_, witnesses_of_, quorum_loss_, holder_wait_, frozen_commits_,
                         grants_, Ballot{++state.highest_round, self_}, now);
}

void ViewConsensus::run_proposer(Instant now) {
  if (!state_->proposer) return;
  Proposer& proposer = *state_->proposer;
  if (const ViewChange* committed = proposer.committed(now)) {
    const ViewChange change = *committed;
    for (const NodeId node : log_.members()) {
      if (node != self_) send(node, CatchUp{log_.view(), {change}});
    }
    state_->proposer.reset();
    install(change);
    return;
  }
  Outbox outbox;
  proposer.advance(now, outbox);
  state_->has_blamed |= proposer.has_proposed() && proposer.would_blame();
  for (auto& [to, body] : outbox) send(to, std::move(body));
  if (!proposer.is_over()) return;
  state_->proposer.reset();
  state_->idle_until = now + idle_time;
}

void ViewConsensus::send_leave_notice(Instant now) {
  if (now < state_->next_resend) return;
  state_->next_resend = now + resend_interval;
  // The neighbors pass the notice to any later proposer, in case this node has exited by then.
  std::set recipients(state_->preferred_proposers.begin(), state_->preferred_proposers.end());
  for (const NodeId neighbor : witnesses_of_(self_)) recipients.insert(neighbor);
  for (const NodeId node : recipients) {
    if (node != self_ && log_.is_member(node)) send(node, *own_leave_notice_);
  }
}

void ViewConsensus::send_catch_up(NodeId to, std::uint32_t after) {
  send(to, CatchUp{after, log_.changes_after(after, catch_up_size_max)});
}

bool ViewConsensus::install(const ViewChange& change) {
  if (!log_.may_append(change)) return false;
  if (std::ranges::find(change.evictions, self_, &Eviction::node) != change.evictions.end()) {
    is_being_evicted_ = true;
    leave();
    return false;
  }
  log_.append(change);
  std::erase_if(
      claims_, [this](const auto& each) { return !log_.may_admit(each.second.application.claim); });
  for (const Eviction& eviction : change.evictions) holder_wait_.forget(eviction.node);
  quorum_.on_view_changed();
  quorum_loss_.on_majority();
  suspicion_report_ = {};
  reset_view_state();
  return true;
}

void ViewConsensus::reset_view_state() {
  state_.emplace(
      ViewState{.preferred_proposers = log_.preferred_proposers(preferred_proposer_count),
                .proposer_order = log_.proposer_order(self_)});
}

void ViewConsensus::send(NodeId to, PaxosBody body) {
  PaxosMessage message{log_.view(), std::move(body)};
  if (to == self_) {
    to_self_.push_back(std::move(message));
  } else {
    outbox_.emplace_back(to, std::move(message));
  }
}

}  // namespace tocsin::protocol::paxos
