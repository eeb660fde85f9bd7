#include "protocol/recovery/exclusions.hpp"

#include <algorithm>
#include <functional>
#include <utility>

namespace tocsin::protocol {

void Exclusions::add(Exclusion exclusion) {
  latest_sequence_ = std::max(latest_sequence_, exclusion.sequence);
  Exclusion& held = stated_[exclusion.host];
  if (exclusion.sequence >= held.sequence) held = std::move(exclusion);
}

void Exclusions::on_eviction(NodeId host) {
  --live_hosts_;
  stated_.erase(host);
}

std::vector<const Exclusion*> Exclusions::in_force() const {
  std::vector<const Exclusion*> newest;
  newest.reserve(stated_.size());
  for (const auto& [host, exclusion] : stated_) newest.push_back(&exclusion);
  std::ranges::stable_sort(newest, std::greater(), &Exclusion::sequence);
  newest.resize(std::min(newest.size(), count_max()));
  return newest;
}

const Exclusion* Exclusions::in_force_for(NodeId host) const {
  const Exclusion* stated = stated_by(host);
  return stated != nullptr && std::ranges::count(in_force(), stated) > 0 ? stated : nullptr;
}

std::size_t Exclusions::count_max() const {
  std::size_t in_use = live_hosts_;
  for (int left = halvings(); left >= 0; --left) in_use -= in_use / 2;
  return live_hosts_ - in_use;
}

std::uint8_t Exclusions::halvings() const {
  std::uint8_t most = 0;
  for (const auto& [host, exclusion] : stated_) most = std::max(most, exclusion.halvings);
  return most;
}

const Exclusion* Exclusions::stated_by(NodeId host) const {
  const auto found = stated_.find(host);
  return found != stated_.end() ? &found->second : nullptr;
}

}  // namespace tocsin::protocol
