#include "sim/checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/detector/timing.hpp"
#include "sim/cluster.hpp"
#include "sim/describe.hpp"

namespace tocsin::sim {

using namespace protocol;

Checker::Checker(Cluster& cluster)
    : cluster_(cluster),
      view_reported_(cluster.options().nodes),
      admitted_in_(cluster.options().nodes) {}

void Checker::on_event(NodeId node, const Event& event) {
  std::visit(
      [this, node](const auto& held) {
        if constexpr (requires { this->check(node, held); }) this->check(node, held);
      },
      event);
}

void Checker::on_context_id_allocated(NodeId allocator, ContextId group) {
  std::uint32_t& latest = latest_epochs_[group.id];
  if (group.epoch <= latest) cluster_.fail(allocator, describe(group) + " is not new");
  const ContextId previous{group.id, std::exchange(latest, group.epoch)};
  if (previous.epoch == 0) return;
  for (const Rank& rank : cluster_.ranks()) {
    if (rank.holds(previous) && rank.is_alive() && !is_evicted_anywhere(rank.id().node)) {
      cluster_.fail(allocator,
                    fmt::format("{} is allocated while {} still holds {}", describe(group),
                                describe(rank.id()), describe(previous)));
    }
  }
}

void Checker::on_joined(ProcessId process, ContextId group) {
  if (latest_epochs_[group.id] > group.epoch && !is_evicted_anywhere(process.node)) {
    cluster_.fail(process.node, fmt::format("{} joins {}, whose id has been reused",
                                            describe(process), describe(group)));
  }
}

void Checker::on_voted(ProcessId voter, const AgreementKey& key, const Members& members,
                       const Vote& vote) {
  Agreement& agreement = agreements_[key];
  if (agreement.members.empty()) agreement.members = members;
  agreement.votes.emplace(voter, vote);
}

void Checker::check(NodeId node, const Revoked& update) {
  if (!revoked_.contains(update.group)) {
    cluster_.fail(node, "nobody revoked " + describe(update.group));
  }
}

void Checker::check(NodeId node, const Died& update) {
  if (!cluster_.rank(update.death.process).was_killed()) {
    cluster_.fail(node, "nobody killed " + describe(update.death.process));
  }
}

void Checker::check(NodeId node, const Received& update) {
  const auto eviction = evicted_in_.find(update.from);
  if (eviction != evicted_in_.end() && eviction->second <= view_reported_[index_of(node)]) {
    cluster_.fail(node, "it accepts a message from the evicted " + describe(update.from));
  }
}

void Checker::check(NodeId node, const ViewChanged& change) {
  if (change.view != ++view_reported_[index_of(node)]) cluster_.fail(node, "it skips a view");
  if (change.view <= views_.size()) {
    const ViewChanged& first = views_[change.view - 1];
    if (first.evictions != change.evictions || first.admissions != change.admissions) {
      cluster_.fail(node, "another node has reported " + describe(first));
    }
    return;
  }
  views_.push_back(change);
  for (const auto& [seat, claim] : change.admissions) {
    if (!admitted_nonces_.insert(claim.nonce).second)
      cluster_.fail(node, describe(seat) + " is a machine's second seat");
  }
  for (const Eviction& eviction : change.evictions) {
    if (!evicted_in_.emplace(eviction.node, change.view).second) {
      cluster_.fail(node, describe(eviction.node) + " is evicted twice");
    }
    check_lease_is_over(eviction);
  }
}

// A node that leaves kills its processes itself. Any other's supervisor needs time to stop them.
void Checker::check_lease_is_over(const Eviction& eviction) {
  const Machine& machine = cluster_.machine(eviction.node);
  if (eviction.cause == EvictionCause::refused && !machine.is_alive()) return;
  const Duration margin = eviction.cause == EvictionCause::left ? 0s : timing::stop_margin;
  if (machine.lease_until() + margin <= cluster_.now()) return;
  cluster_.fail(eviction.node,
                "it is evicted, though its lease runs until " + describe(machine.lease_until()));
}

void Checker::check(NodeId node, const LeaseChanged&) {
  if (is_evicted(node) && cluster_.machine(node).lease_until() > cluster_.now()) {
    cluster_.fail(node, "it gets a lease after its eviction");
  }
}

void Checker::check(NodeId node, const MustExit& exit) {
  if (exit.reason == ExitReason::evicted && !is_evicted_anywhere(node)) {
    cluster_.fail(node, "it exits as evicted, but no view evicts it");
  }
}

void Checker::check(NodeId node, const Decided& update) {
  Agreement& agreement = agreements_[update.key];
  if (!agreement.decision) {
    agreement.decision = update.decision;
    check_validity(node, update.key, agreement);
    if (update.decision.new_group) {
      const ContextId group = *update.decision.new_group;
      // A fenced node may be the first to report a decision, long after it was made.
      if (!is_evicted_anywhere(node)) on_context_id_allocated(node, group);
    }
  } else if (update.decision != *agreement.decision) {
    cluster_.fail(node, fmt::format("{} was decided differently on another node: {}",
                                    describe(update.key), describe(*agreement.decision)));
  }
}

void Checker::check_validity(NodeId node, const AgreementKey& key, const Agreement& agreement) {
  const Decision& decision = *agreement.decision;
  const auto fail = [&](ProcessId member, const char* fault) {
    cluster_.fail(node, fmt::format("{} {} {}", describe(key), fault, describe(member)));
  };

  std::uint64_t flags_of_all = ~std::uint64_t{0};
  for (const ProcessId member : agreement.members) {
    const auto vote = agreement.votes.find(member);
    if (vote != agreement.votes.end()) flags_of_all &= vote->second.flags;
    if (std::ranges::binary_search(decision.dead, member)) {
      const bool was_killed = key.group != agents_group && cluster_.rank(member).was_killed();
      if (!was_killed && !is_evicted_anywhere(member.node)) {
        fail(member, "lists as dead the live");
      }
    } else if (vote == agreement.votes.end()) {
      fail(member, "has not waited for");
    } else if ((decision.flags & ~vote->second.flags) != 0) {
      fail(member, "ignores the flags of");
    } else if (!std::ranges::includes(decision.notes, vote->second.notes)) {
      fail(member, "drops a note of");
    } else if (vote->second.wants_group && !decision.new_group) {
      fail(member, "allocates no context id for");
    }
  }
  if ((flags_of_all & ~decision.flags) != 0) {
    cluster_.fail(node, describe(key) + " clears a flag that every voter set");
  }
}

// Also asks each node, since a node applies an eviction shortly before it reports the new view.
bool Checker::is_evicted_anywhere(NodeId node) const {
  return is_evicted(node) || std::ranges::any_of(cluster_.machines(), [&](const Machine& machine) {
           return !machine.is_discarded() &&
                  machine.node().view() >= admitted_in_[index_of(node)] &&
                  machine.node().is_evicted(node);
         });
}

std::optional<Decision> Checker::decision(const AgreementKey& key) const {
  const auto found = agreements_.find(key);
  return found == agreements_.end() ? std::nullopt : found->second.decision;
}

}  // namespace tocsin::sim
