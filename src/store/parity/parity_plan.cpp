#include "store/parity/parity_plan.hpp"

#include <algorithm>

#include "store/parity/erasure_code.hpp"

namespace tocsin::store {

std::optional<ParityPlan> ParityPlan::make(const Seat& seat, const ParitySet& set,
                                           std::size_t role) {
  const Weights weights = weights_of_parity(set, role);
  ParityPlan plan;
  for (std::size_t index = 0; index < set.lanes.size(); ++index) {
    const Lane& lane = set.lanes[index];
    const auto changes = seat.changes.find(lane.owner);
    if (changes == seat.changes.end()) return std::nullopt;
    const std::uint64_t size = lane_size(lane, seat.manifest_of(lane.owner)->column_size());
    plan.sources_.push_back({lane, size, weights.lanes[index], changes->second});
    plan.size_ = std::max(plan.size_, size);
    const DecisionId& base = changes->second->base;
    plan.base_ = index == 0 || plan.base_ == base ? base : DecisionId{};
  }
  return plan;
}

Chains::Block ParityPlan::block_at(std::uint64_t offset) const {
  Chains::Block whole{static_cast<std::uint32_t>(std::min(block_size, size_ - offset))};
  Chains::Block difference{.size = whole.size, .base = base_};
  for (const auto& [lane, size, weight, changes] : sources_) {
    const Term term{lane.owner, lane.owner, Term::Kind::column, 0, offset_in_column(lane, offset),
                    weight};
    if (offset < size) whole.terms.push_back(term);
    if (base_ && changes->has_changed(term.offset)) difference.terms.push_back(term);
  }
  return base_ && difference.terms.size() < whole.terms.size() ? difference : whole;
}

}  // namespace tocsin::store
