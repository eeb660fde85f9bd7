#include "protocol/membership/proposer.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/paths/checkpoint_guard.hpp"

namespace tocsin::protocol::paxos {
namespace {

// Messages to all members go out in bursts, so that the replies fit in the socket buffer.
constexpr std::size_t burst_size = 64;
constexpr Duration burst_interval = 1ms;

constexpr Duration evaluation_interval = 20ms;
// After a quorum has promised, suspects get as long again to reply, and at least this long.
constexpr Duration collection_min = 40ms;
// Suspicions of nodes that fail together time out within a tick of each other. Waiting this long
// lets one view evict them all.
constexpr Duration batching_max = 300ms;
// A witness repeats its report in reply to every Prepare, so a report this old counts as withdrawn.
constexpr Duration suspicion_report_lifetime = 3 * resend_all_interval + 50ms;
// A node that has not replied within this time is taken to be unreachable.
constexpr Duration phase_timeout = 1500ms;
constexpr Duration idle_ballot_duration_max = 3 * resend_all_interval;
// A rack does not come back all at once, so the first of its nodes to answer must not get the rest
// evicted. By this time their witnesses have seen the network heal, and begun their timeouts again.
constexpr Duration return_grace_max = 1s;

}  // namespace

Proposer::Proposer(const ViewLog& log, const Quorum& quorum, const WitnessesOf& witnesses_of,
                   QuorumLossTimer& quorum_loss, HolderWait& holder_wait,
                   const FrozenCommits& frozen_commits, const Grants& grants, Ballot ballot,
                   Instant now)
    : log_(log),
      quorum_(quorum),
      witnesses_of_(witnesses_of),
      quorum_loss_(quorum_loss),
      holder_wait_(holder_wait),
      frozen_commits_(frozen_commits),
      ballot_(ballot),
      phase_began_(now),
      last_advanced_(now),
      lease_wait_(grants, quorum, ballot.proposer),
      next_burst_(now) {}

void Proposer::on_promise(Instant now, NodeId from, const Promise& promise) {
  if (proposed_ || promise.acceptor.promised != ballot_) return;
  LastPromise& last = last_promises_[from];
  if (promise.serial < last.serial) return;
  last = {promise.serial, now};
  suspicion_reports_[from] = promise.suspicion_report;
  health_[from] = promise.health;
  for (const Application& application : promise.claims) {
    if (log_.may_admit(application.claim)) claims_.emplace(application.claim.nonce, application);
  }
  keep_latest(highest_accepted_, promise.acceptor.accepted);
}

void Proposer::on_accepted(Instant now, NodeId from, const Accepted& accepted) {
  if (proposed_ && accepted.ballot == ballot_) lease_wait_.on_accepted(now, from, accepted.grants);
}

void Proposer::advance(Instant now, Outbox& out) {
  // If this node has itself been paused, the reports that it holds are out of date.
  const bool stalled = now - std::exchange(last_advanced_, now) > phase_timeout;
  if (stalled || (proposed_ && chosen() == nullptr && now - phase_began_ > phase_timeout))
    return abandon(now, out);

  if (!proposed_ && !has_majority()) count_promises(now);
  if (!proposed_ && has_majority() && now >= next_evaluation_) choose_change(now, out);
  if (!is_over() && now >= next_burst_) resend_to_all(now, out);
}

Instant Proposer::next_deadline() const {
  if (chosen() != nullptr) return std::min(next_burst_, last_advanced_ + evaluation_interval);
  const bool is_choosing = !proposed_ && has_majority();
  return is_choosing ? std::min(next_burst_, next_evaluation_) : next_burst_;
}

const ViewChange* Proposer::committed(Instant now) const {
  return chosen() != nullptr && lease_wait_.is_over(now, *proposed_) ? &*proposed_ : nullptr;
}

const ViewChange* Proposer::chosen() const {
  // A node that promised a higher ballot and then left may be part of that ballot's quorum.
  const bool rejected = quorum_.last_acceptor_state().promised > ballot_;
  return proposed_ && !rejected && lease_wait_.is_accepted() ? &*proposed_ : nullptr;
}

void Proposer::count_promises(Instant now) {
  const Duration waited = now - phase_began_;
  if (quorum_.is_majority(suspicion_reports_)) {
    state_ = ProposerState::has_quorum;
    quorum_loss_.on_majority();
    collection_length_ = std::clamp(waited, collection_min, phase_timeout);
    collection_ends_ = now + collection_length_;
  } else if (waited > phase_timeout) {
    state_ = ProposerState::no_quorum;
    quorum_loss_.on_no_majority(now, waited);
  }
}

void Proposer::choose_change(Instant now, Outbox& out) {
  next_evaluation_ = now + evaluation_interval;
  recheck_crashed(now);
  // The quorum may be lost if a node that promised has since left or crashed.
  if (!quorum_.is_majority(suspicion_reports_)) return abandon(now, out);
  keep_latest(highest_accepted_, quorum_.last_acceptor_state().accepted);
  // The Paxos rule: a proposal that any acceptor has accepted may already have been chosen.
  if (highest_accepted_) return propose(now, highest_accepted_->change, out);

  EvictionDecision decision = evaluate_suspicions(now, out);
  if (decision.evictions.empty()) {
    first_declared_failed_.reset();
  } else if (!first_declared_failed_) {
    first_declared_failed_ = now;
  }
  const bool batch_is_ready =
      first_declared_failed_ && (decision.settled || now - *first_declared_failed_ >= batching_max);

  ViewChange change;
  if (batch_is_ready) change.evictions = std::move(decision.evictions);
  std::erase_if(change.evictions, [this](const Eviction& eviction) {
    return quorum_.has_left(eviction.node) || !log_.is_member(eviction.node);
  });
  for (const auto& [node, leave_notice] : quorum_.leave_notices()) {
    change.evictions.push_back({node, leave_notice.cause});
  }
  if (change.evictions.empty() && !withheld_.empty() && !would_blame_) readmit_restarted(change);
  // Dead nodes are evicted before any blame is placed: they make paths look bad, and their copies
  // of checkpoints are lost.
  if (change == ViewChange{} && !first_declared_failed_) change.evictions = blame_bad_paths(now);
  if (change == ViewChange{} && !would_blame_) change.admissions = choose_admissions();
  if (change != ViewChange{}) return propose(now, std::move(change), out);

  if (!first_declared_failed_ &&
      now - phase_began_ > (is_idle() ? idle_ballot_duration_max : ballot_duration_max)) {
    abandon(now, out);
  }
}

// A node that has promised is not evicted in that ballot, and ballots run back to back while a path
// is bad. So that a crash need not wait for the next ballot, a node that is reported to refuse
// connections must promise again.
void Proposer::recheck_crashed(Instant now) {
  std::vector<NodeId> crashed;
  for (const auto& [witness, report] : suspicion_reports_) {
    for (const Suspicion& suspicion : report.suspicions) {
      if (suspicion.cause == EvictionCause::refused) crashed.push_back(suspicion.node);
    }
  }
  for (const NodeId node : crashed) {
    if (!suspicion_reports_.contains(node) || !rechecked_.insert(node).second) continue;
    suspicion_reports_.erase(node);
    health_.erase(node);
    collection_ends_ = now + collection_length_;
  }
}

EvictionDecision Proposer::evaluate_suspicions(Instant now, Outbox& out) {
  for (auto& [node, report] : suspicion_reports_) {
    if (now - last_promises_[node].at <= suspicion_report_lifetime) continue;
    report.suspicions.clear();
    health_[node].paths.clear();
  }
  EvictionDecision decision =
      decide_evictions(suspicion_reports_, witnesses_of_, now - phase_began_ > phase_timeout);
  for (const NodeId node : decision.absent_suspects | std::views::take(burst_size / 4)) {
    if (log_.is_member(node)) out.emplace_back(node, prepare_for(now, node));
  }
  if (now < collection_ends_ || quorum_loss_.is_recent(now)) decision.evictions.clear();

  keep_holders(now, decision);
  return decision;
}

// No node of the decision has promised, so `health_` counts none of their copies.
void Proposer::keep_holders(Instant now, EvictionDecision& decision) {
  Losses losses;
  for (const auto& [node, leave_notice] : quorum_.leave_notices()) losses.with_disks.insert(node);
  for (const auto& [node, cause] : decision.evictions) {
    const Absence absence = decision.absences.at(node);
    const bool is_dead = cause == EvictionCause::refused;
    if (is_dead) losses.of_memory.insert(node);
    if (absence == Absence::past_outage || (is_dead && absence == Absence::brief))
      losses.with_disks.insert(node);
  }
  const auto may_return = [&](const Eviction& each) {
    return !losses.with_disks.contains(each.node);
  };
  const bool must_wait = std::ranges::any_of(decision.evictions, may_return) &&
                         needs_absent_nodes(health_, log_, losses);
  if (must_wait) withheld_until_ = now + std::min(holder_wait_.duration(now), return_grace_max);

  withheld_.clear();
  AwaitedHolders awaited;
  std::erase_if(decision.evictions, [&](const Eviction& eviction) {
    if (!may_return(eviction)) return false;
    const bool is_kept = must_wait || now < withheld_until_ ||
                         (std::ranges::count(decision.still_heard, eviction.node) != 0 &&
                          might_lose_checkpoint(health_, log_.members(), {}, eviction.node));
    if (is_kept) {
      withheld_.push_back(eviction);
      awaited.nodes.push_back(eviction.node);
    }
    return is_kept;
  });
  if (!withheld_.empty()) holder_wait_.renew(now, awaited);
}

// A newcomer that takes the place of a silent member leaves the majority as safe as before. One
// whose old self has been evicted already needs those that have promised to remain a majority
// without it.
void Proposer::readmit_restarted(ViewChange& change) const {
  std::size_t member_count = log_.members().size();
  for (const auto& [claim, predecessor] : claims_ | std::views::values) {
    const std::size_t count = change.admissions.size();
    if (count == std::min(admissions_per_change_max, log_.vacant_seat_count())) return;
    if (!predecessor || std::ranges::count(change.evictions, *predecessor, &Eviction::node) > 0)
      continue;
    if (const auto old_self = std::ranges::find(withheld_, *predecessor, &Eviction::node);
        old_self != withheld_.end()) {
      change.evictions.push_back(*old_self);
    } else if (!log_.is_member(*predecessor) && 2 * suspicion_reports_.size() > member_count + 1) {
      ++member_count;
    } else {
      continue;
    }
    change.admissions.push_back({node_at(log_.seat_count() + count), claim});
  }
}

std::vector<Eviction> Proposer::blame_bad_paths(Instant now) {
  const std::vector<NodeId>& members = log_.members();
  const bool all_have_reported =
      suspicion_reports_.size() == members.size() || now - phase_began_ > phase_timeout;
  if (!all_have_reported || now < next_blame_ || quorum_loss_.is_recent(now)) return {};
  next_blame_ = now + resend_all_interval;
  const auto may_evict = [this](const std::vector<Eviction>& chosen, NodeId node) {
    std::set<NodeId> others;
    for (const Eviction& eviction : chosen) others.insert(eviction.node);
    return !might_lose_checkpoint(health_, log_.members(), others, node,
                                  frozen_commits_.value_or(checkpoints::PossibleCommits{}));
  };
  Verdict verdict = place_blame(health_, members, may_evict);
  // A path that has fallen silent is not cleared, and its peer would miss the order.
  const bool is_in_doubt =
      std::ranges::any_of(health_ | std::views::values, &HealthReport::has_silent_bad_path);
  hold_order_ = has_bad_path() || is_in_doubt ? HoldOrder::none : HoldOrder::end;
  if (verdict.needs_hold) hold_order_ = HoldOrder::begin;
  // The reports are a moment old, and the view may take any time to be chosen.
  would_blame_ |= !verdict.evictions.empty();
  if (!frozen_commits_) return {};
  return std::move(verdict.evictions);
}

// A newcomer may fall silent at once, and counts against the majority until it is evicted. So the
// members must all have promised, which shows that the last newcomers are alive, and must remain a
// majority without these.
std::vector<Admission> Proposer::choose_admissions() const {
  const std::size_t member_count = log_.members().size();
  if (suspicion_reports_.size() < member_count) return {};
  const std::size_t count_max =
      std::min(std::clamp<std::size_t>(member_count / 2, 1, admissions_per_change_max),
               log_.vacant_seat_count());
  std::vector<Admission> admissions;
  for (const auto& [claim, predecessor] : claims_ | std::views::values) {
    if (admissions.size() == count_max) break;
    if (predecessor && log_.is_member(*predecessor)) continue;
    admissions.push_back({node_at(log_.seat_count() + admissions.size()), claim});
  }
  return admissions;
}

bool Proposer::has_bad_path() const {
  return std::ranges::any_of(health_ | std::views::values, &HealthReport::has_bad_path);
}

bool Proposer::is_idle() const {
  return std::ranges::none_of(suspicion_reports_ | std::views::values,
                              &SuspicionReport::needs_proposer) &&
         !has_bad_path();
}

void Proposer::propose(Instant now, ViewChange change, Outbox& out) {
  std::ranges::sort(change.evictions, {}, &Eviction::node);
  proposed_ = std::move(change);
  // This node accepts before any other, so it will see to it that a view follows and ends a freeze.
  if (would_blame_) out.emplace_back(ballot_.proposer, Proposal{ballot_, *proposed_});
  phase_began_ = now;
  next_burst_ = now;
  resent_ = 0;
}

void Proposer::abandon(Instant now, Outbox& out) {
  state_ = ProposerState::abandoned;
  for (const auto& [node, report] : suspicion_reports_) {
    out.emplace_back(node, prepare_for(now, node));
  }
}

void Proposer::resend_to_all(Instant now, Outbox& out) {
  const std::vector<NodeId>& members = log_.members();
  if (resent_ == 0) resend_began_ = now;
  for (const std::size_t end = std::min(resent_ + burst_size, members.size()); resent_ < end;) {
    const NodeId node = members[resent_++];
    if (proposed_) {
      out.emplace_back(node, Proposal{ballot_, *proposed_});
    } else {
      out.emplace_back(node, prepare_for(now, node));
    }
  }
  next_burst_ = now + burst_interval;
  if (resent_ < members.size()) return;
  resent_ = 0;
  // Early in a phase, resend quickly to make up for losses, if one burst reaches all members.
  const bool is_urgent =
      (proposed_ || state_ == ProposerState::preparing) && members.size() <= burst_size;
  next_burst_ = std::max(next_burst_, resend_began_ + (is_urgent ? 50ms : resend_all_interval));
}

Prepare Proposer::prepare_for(Instant now, NodeId node) const {
  std::optional<AwaitedHolders> awaited;
  if (suspicion_reports_.size() == log_.members().size()) {
    awaited.emplace();
  } else if (!withheld_.empty()) {
    awaited = {holder_wait_.nodes(), static_cast<std::uint32_t>(holder_wait_.duration(now) / 1ms)};
  }
  return {.ballot = ballot_,
          .state = state_,
          .has_your_promise = suspicion_reports_.contains(node),
          .no_quorum_milliseconds = static_cast<std::uint32_t>(quorum_loss_.duration(now) / 1ms),
          .hold = hold_order_,
          .awaited = std::move(awaited),
          .promise_count = static_cast<std::uint32_t>(suspicion_reports_.size())};
}

}  // namespace tocsin::protocol::paxos
