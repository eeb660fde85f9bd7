#include "protocol/agreement/round.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/overloaded.hpp"

namespace tocsin::protocol::agreement {
namespace {

void merge(std::optional<CombinedVote>& into, const CombinedVote& other) {
  if (!into) {
    into = other;
    return;
  }
  CombinedVote merged{.vote = {.flags = into->vote.flags & other.vote.flags,
                               .wants_group = into->vote.wants_group || other.vote.wants_group},
                      .settled_below = std::min(into->settled_below, other.settled_below)};
  std::ranges::set_intersection(into->vote.acknowledged, other.vote.acknowledged,
                                std::back_inserter(merged.vote.acknowledged));
  std::ranges::set_union(into->vote.newcomers, other.vote.newcomers,
                         std::back_inserter(merged.vote.newcomers));
  std::ranges::set_union(into->vote.notes, other.vote.notes, std::back_inserter(merged.vote.notes));
  std::ranges::set_union(into->dead, other.dead, std::back_inserter(merged.dead));
  into = std::move(merged);
}

bool all_in(const std::vector<NodeId>& nodes, const std::set<NodeId>& set) {
  return std::ranges::all_of(nodes, [&](NodeId node) { return set.contains(node); });
}

}  // namespace

void AgreementRound::on_vote(ProcessId voter, const Vote& vote, std::uint64_t settled_below) {
  voters_.insert(voter);
  merge(combined_, {.vote = vote, .settled_below = settled_below});
}

void AgreementRound::on_message(NodeId from, const AgreementMessage::Body& body) {
  std::visit(Overloaded{
                 [&](const CombinedVote& combined) {
                   merge(combined_, combined);
                   reporters_.insert(from);
                   waiting_.insert(from);
                 },
                 [&](const AgreementProposal& proposal) { on_proposal(from, proposal); },
                 [&](const Acceptance& acceptance) {
                   if (accepted_ && accepted_->proposal.ballot == acceptance.ballot) {
                     accepted_->accepted_by.insert(from);
                   }
                 },
                 [&](const AgreementOutcome& outcome) {
                   outcome_ = outcome;
                   waiting_.erase(from);
                 },
             },
             body);
}

void AgreementRound::on_proposal(NodeId from, const AgreementProposal& proposal) {
  if (accepted_ && proposal.ballot < accepted_->proposal.ballot) return;
  if (!accepted_ || proposal.ballot > accepted_->proposal.ballot) {
    accepted_ = AcceptedProposal{.proposal = proposal};
  }
  accepted_->askers.push_back(from);
  waiting_.insert(from);
}

std::optional<AgreementOutcome> AgreementRound::advance() {
  // Other nodes stop waiting for a node whose members are all dead, so it must send nothing more.
  if (!tree_ || tree_->is_self_gone()) return std::nullopt;
  const std::vector<NodeId> children = tree_->children();

  if (!outcome_) {
    if (tree_->is_coordinator()) {
      propose(children);
    } else {
      report_votes(children);
    }
    if (gather_acceptances(children) && accepted_->proposal.ballot == tree_->own_position()) {
      outcome_ = accepted_->proposal.outcome;
    }
  }
  if (outcome_) publish(children);
  return outcome_;
}

bool AgreementRound::has_all_votes(const std::vector<NodeId>& children) {
  const auto is_dead = [this](ProcessId member) { return host_.is_dead(member); };
  const auto is_done = [&](ProcessId member) {
    return voters_.contains(member) || is_dead(member);
  };
  if (!all_in(children, reporters_) || !std::ranges::all_of(tree_->local_members(), is_done)) {
    return false;
  }
  CombinedVote deaths{.vote = combined_->vote, .settled_below = combined_->settled_below};
  std::ranges::copy_if(tree_->members(), std::back_inserter(deaths.dead), is_dead);
  merge(combined_, deaths);
  return true;
}

void AgreementRound::report_votes(const std::vector<NodeId>& children) {
  const NodeId parent = tree_->parent();
  if (reported_to_ == parent) return;
  // Votes that were complete for the old parent are complete for a new one, even if a child has
  // died since.
  if (!reported_to_ && !has_all_votes(children)) return;
  reported_to_ = parent;
  host_.send(parent, {key_, *combined_});
}

void AgreementRound::propose(const std::vector<NodeId>& children) {
  const std::uint32_t ballot = tree_->own_position();
  if (!accepted_) {
    if (!has_all_votes(children)) return;
    accepted_ = AcceptedProposal{.proposal = {ballot, outcome_of_votes()}};
  } else if (accepted_->proposal.ballot < ballot) {
    accepted_ = AcceptedProposal{.proposal = {ballot, accepted_->proposal.outcome}};
  }
}

AgreementOutcome AgreementRound::outcome_of_votes() {
  Decision decision{
      .flags = combined_->vote.flags,
      .dead = combined_->dead,
      .all_acknowledged = std::ranges::includes(combined_->vote.acknowledged, combined_->dead),
      .notes = combined_->vote.notes};
  if (combined_->vote.wants_group) {
    std::vector<ProcessId> members = combined_->vote.newcomers;
    std::ranges::set_difference(tree_->members(), decision.dead, std::back_inserter(members));
    decision.new_group = host_.allocate_context_id(members);
  }
  return {std::move(decision), combined_->settled_below};
}

bool AgreementRound::gather_acceptances(const std::vector<NodeId>& children) {
  if (!accepted_) return false;
  for (const NodeId child : children) {
    if (accepted_->sent_to.insert(child).second) host_.send(child, {key_, accepted_->proposal});
  }
  if (!all_in(children, accepted_->accepted_by)) return false;
  for (const NodeId asker : std::exchange(accepted_->askers, {})) {
    host_.send(asker, {key_, Acceptance{accepted_->proposal.ballot}});
  }
  return true;
}

void AgreementRound::publish(const std::vector<NodeId>& children) {
  waiting_.insert(children.begin(), children.end());
  for (const NodeId node : waiting_) host_.send(node, {key_, *outcome_});
  for (const ProcessId voter : voters_) host_.deliver(voter, key_, outcome_->decision);
}

}  // namespace tocsin::protocol::agreement
