#include "protocol/agreement/round.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/overloaded.hpp"

namespace tocsin::protocol::agreement {
namespace {

void merge(std::optional<Tally>& into, const Tally& other) {
  if (!into) {
    into = other;
    return;
  }
  Tally merged{.vote = {.flags = into->vote.flags & other.vote.flags,
                        .wants_group = into->vote.wants_group || other.vote.wants_group},
               .settled_below = std::min(into->settled_below, other.settled_below)};
  std::ranges::set_intersection(into->vote.acknowledged, other.vote.acknowledged,
                                std::back_inserter(merged.vote.acknowledged));
  std::ranges::set_union(into->dead, other.dead, std::back_inserter(merged.dead));
  into = std::move(merged);
}

bool all_in(const std::vector<NodeId>& nodes, const std::set<NodeId>& set) {
  return std::ranges::all_of(nodes, [&](NodeId node) { return set.contains(node); });
}

}  // namespace

void Round::on_vote(ProcessId voter, const Vote& vote, std::uint64_t settled_below) {
  voters_.insert(voter);
  merge(tally_, {.vote = vote, .settled_below = settled_below});
}

void Round::on_message(NodeId from, const Message::Body& body) {
  std::visit(Overloaded{
                 [&](const Tally& tally) {
                   merge(tally_, tally);
                   reporters_.insert(from);
                   waiting_.insert(from);
                 },
                 [&](const Proposal& proposal) { on_proposal(from, proposal); },
                 [&](const Acceptance& acceptance) {
                   if (accepted_ && accepted_->proposal.ballot == acceptance.ballot) {
                     accepted_->agreed.insert(from);
                   }
                 },
                 [&](const Outcome& outcome) {
                   outcome_ = outcome;
                   waiting_.erase(from);
                 },
             },
             body);
}

void Round::on_proposal(NodeId from, const Proposal& proposal) {
  if (accepted_ && proposal.ballot < accepted_->proposal.ballot) return;
  if (!accepted_ || proposal.ballot > accepted_->proposal.ballot) {
    accepted_ = Accepted{.proposal = proposal};
  }
  accepted_->owed.push_back(from);
  waiting_.insert(from);
}

std::optional<Outcome> Round::advance() {
  // The others stop waiting for a node whose members are all dead, so it must have no further say.
  if (!tree_ || tree_->is_self_gone()) return std::nullopt;
  const std::vector<NodeId> children = tree_->children();

  if (!outcome_) {
    if (tree_->is_coordinator()) {
      propose(children);
    } else {
      report_tally(children);
    }
    if (gather_acceptances(children) && accepted_->proposal.ballot == tree_->own_place()) {
      outcome_ = accepted_->proposal.outcome;
    }
  }
  if (outcome_) publish(children);
  return outcome_;
}

bool Round::complete_tally(const std::vector<NodeId>& children) {
  const auto is_dead = [this](ProcessId member) { return host_.is_dead(member); };
  const auto is_done = [&](ProcessId member) {
    return voters_.contains(member) || is_dead(member);
  };
  if (!all_in(children, reporters_) || !std::ranges::all_of(tree_->local_members(), is_done)) {
    return false;
  }
  Tally deaths{.vote = tally_->vote, .settled_below = tally_->settled_below};
  std::ranges::copy_if(tree_->members(), std::back_inserter(deaths.dead), is_dead);
  merge(tally_, deaths);
  return true;
}

void Round::report_tally(const std::vector<NodeId>& children) {
  const NodeId parent = tree_->parent();
  if (reported_to_ == parent) return;
  // A tally that was complete stays so, even if a child has died since.
  if (!reported_to_ && !complete_tally(children)) return;
  reported_to_ = parent;
  host_.send(parent, {key_, *tally_});
}

void Round::propose(const std::vector<NodeId>& children) {
  const std::uint32_t ballot = tree_->own_place();
  if (!accepted_) {
    if (complete_tally(children)) accepted_ = Accepted{.proposal = {ballot, outcome_of_tally()}};
  } else if (accepted_->proposal.ballot < ballot) {
    accepted_ = Accepted{.proposal = {ballot, accepted_->proposal.outcome}};
  }
}

Outcome Round::outcome_of_tally() {
  Decision decision{
      .flags = tally_->vote.flags,
      .dead = tally_->dead,
      .all_acknowledged = std::ranges::includes(tally_->vote.acknowledged, tally_->dead)};
  if (tally_->vote.wants_group) {
    std::vector<ProcessId> survivors;
    std::ranges::set_difference(tree_->members(), decision.dead, std::back_inserter(survivors));
    decision.new_group = host_.lend_key(survivors);
  }
  return {std::move(decision), tally_->settled_below};
}

bool Round::gather_acceptances(const std::vector<NodeId>& children) {
  if (!accepted_) return false;
  for (const NodeId child : children) {
    if (accepted_->asked.insert(child).second) host_.send(child, {key_, accepted_->proposal});
  }
  if (!all_in(children, accepted_->agreed)) return false;
  for (const NodeId asker : std::exchange(accepted_->owed, {})) {
    host_.send(asker, {key_, Acceptance{accepted_->proposal.ballot}});
  }
  return true;
}

void Round::publish(const std::vector<NodeId>& children) {
  waiting_.insert(children.begin(), children.end());
  for (const NodeId node : waiting_) host_.send(node, {key_, *outcome_});
  for (const ProcessId voter : voters_) host_.deliver(voter, key_, outcome_->decision);
}

}  // namespace tocsin::protocol::agreement
