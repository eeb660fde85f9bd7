#include "agent/protect/rebalancer.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tocsin::agent {

void Rebalancer::advance(Attempt& attempt, const Checkpointer* checkpointer) {
  const NodeId self = context_.settings.self;
  const auto halted_at = checkpointer != nullptr ? checkpointer->halted_at() : std::nullopt;
  if (finding_ && finding_->generation != attempt.number()) {
    if (finding_->heir) first_untried_seat_ = finding_->seat_count;
    return end_turn();
  }
  if (finding_) {
    // Withdrawing the demand before every host has frozen would let parked ranks run on.
    if (finding_->has_ended_generation) return;
    return halted_at == finding_->version ? conclude(attempt) : end_turn();
  }

  // Departures go first, since their hosts may soon be killed, and may need the newcomer.
  if (idle_newcomers(attempt.placement()).empty() ||
      attempt.placement().blocks_on(self).size() < 2 || demands_.is_stopping() ||
      demands_.is_any_leaving())
    return end_turn();
  if (checkpointer == nullptr) return;
  const Demand demand = demands_.departure_of(self);
  if (!demand.stands()) {
    demands_.ask_to_leave(self, Demand::State::crowded, "");
  } else if (demand.state == Demand::State::crowded && demands_.has_turn(self) && halted_at) {
    examine(attempt, *halted_at);
  }
}

void Rebalancer::examine(const Attempt& attempt, const store::Version& version) {
  std::optional<NodeId> heir = predict_heir(attempt.placement());
  if (heir) {
    const std::optional<std::string> refusal =
        check_.refusal_of({.version = version, .relieved_first = relieved_first()});
    if (!refusal) return;
    if (!refusal->empty()) {
      context_.print(fmt::format("{} stays a spare, since no ranks can move to it from {}: {}",
                                 context_.describe(*heir),
                                 context_.describe(context_.settings.self), *refusal));
      first_untried_seat_ = context_.settings.nodes.size();
      heir.reset();
    }
  }
  finding_ = {attempt.number(), version, context_.settings.nodes.size(), heir};
  demands_.tell_if_relieved(heir.has_value());
}

void Rebalancer::conclude(Attempt& attempt) {
  const NodeId self = context_.settings.self;
  const auto count_in = [this](Demand::State state) {
    return std::ranges::count_if(demands_.hosts_in_turn(), [&](NodeId host) {
      return demands_.departure_of(host).state == state;
    });
  };
  if (!demands_.has_turn(self) || count_in(Demand::State::crowded) > 0) return;
  const auto relieved = count_in(Demand::State::relieved);
  if (relieved == 0) return end_turn();
  if (!finding_->heir) return;
  finding_->has_ended_generation = true;
  attempt.attribution().interrupt(
      {1, relieved == 1 ? fmt::format("{} takes over ranks from {}, and no work is lost",
                                      context_.describe(*finding_->heir), context_.describe(self))
                        : fmt::format("nodes that have joined take over ranks from {} others, and "
                                      "no work is lost",
                                      relieved)});
}

void Rebalancer::end_turn() {
  const NodeId self = context_.settings.self;
  if (demands_.departure_of(self).is_to_be_relieved()) demands_.withdraw(self);
  finding_.reset();
}

std::vector<NodeId> Rebalancer::idle_newcomers(const protocol::Placement& placement) const {
  std::vector<NodeId> idle;
  for (std::size_t seat = first_untried_seat_; seat < context_.settings.nodes.size(); ++seat) {
    const NodeId node = node_at(seat);
    if (!context_.node.is_evicted(node) && !placement.has_ranks(node)) idle.push_back(node);
  }
  return idle;
}

std::vector<NodeId> Rebalancer::relieved_first() const {
  std::vector<NodeId> hosts = demands_.hosts_in_turn();
  std::erase_if(hosts, [this](NodeId host) { return host >= context_.settings.self; });
  return hosts;
}

std::optional<NodeId> Rebalancer::predict_heir(const protocol::Placement& placement) const {
  const std::vector<NodeId> idle = idle_newcomers(placement);
  std::size_t taken = 0;
  for (const NodeId host : relieved_first())
    taken += std::max<std::size_t>(placement.blocks_on(host).size(), 1) - 1;
  return taken < idle.size() ? std::optional(idle[taken]) : std::nullopt;
}

}  // namespace tocsin::agent
