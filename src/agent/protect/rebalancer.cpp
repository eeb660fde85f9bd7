#include "agent/protect/rebalancer.hpp"

#include <fmt/format.h>

namespace tocsin::agent {

void Rebalancer::advance(Attempt& attempt, const Checkpointer* checkpointer) {
  // Withdrawing the demand before every host has frozen would let parked ranks run on.
  if (ended_generation_ == attempt.number()) return;
  ended_generation_.reset();

  const NodeId self = context_.settings.self;
  const Demand demand = demands_.departure_of(self);
  const std::optional<NodeId> newcomer = find_idle_newcomer(attempt.placement());
  // Departures go first, since their hosts may soon be killed, and may need the newcomer.
  if (!newcomer || attempt.placement().blocks_on(self).size() < 2 || demands_.is_stopping() ||
      demands_.is_any_leaving()) {
    if (demand.state == Demand::State::crowded) demands_.withdraw(self);
    return;
  }
  if (checkpointer == nullptr) return;
  if (!demand.stands()) {
    demands_.ask_to_leave(self, Demand::State::crowded, "");
    return;
  }
  if (!demands_.has_turn(self) || !checkpointer->halted_at()) return;
  const std::optional<std::string> refusal = check_.refusal_of({*checkpointer->halted_at()});
  if (!refusal) return;

  first_untried_seat_ = context_.settings.nodes.size();
  if (!refusal->empty()) {
    context_.print(fmt::format("{} stays a spare, since no ranks can move to it from {}: {}",
                               context_.describe(*newcomer), context_.describe(self), *refusal));
    return demands_.withdraw(self);
  }
  ended_generation_ = attempt.number();
  attempt.attribution().interrupt(
      {1, fmt::format("{} takes over ranks from {}, and no work is lost",
                      context_.describe(*newcomer), context_.describe(self))});
}

std::optional<NodeId> Rebalancer::find_idle_newcomer(const protocol::Placement& placement) const {
  for (std::size_t seat = first_untried_seat_; seat < context_.settings.nodes.size(); ++seat) {
    const NodeId node = node_at(seat);
    if (!context_.node.is_evicted(node) && !placement.has_ranks(node)) return node;
  }
  return std::nullopt;
}

}  // namespace tocsin::agent
