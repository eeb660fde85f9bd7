#include "protocol/membership/electorate.hpp"

#include <algorithm>

namespace tocsin::protocol::views {

void Electorate::add(const Farewell& farewell) {
  if (farewell.view > log_.view() || !log_.is_member(farewell.node)) return;
  farewells_.try_emplace(farewell.node, farewell);
  if (farewell.view < log_.view()) return;
  last_votes_.promised = std::max(last_votes_.promised, farewell.record.promised);
  keep_latest(last_votes_.accepted, farewell.record.accepted);
}

void Electorate::on_view_changed() {
  std::erase_if(farewells_, [this](const auto& each) { return !log_.is_member(each.first); });
  last_votes_ = {};
}

NodeId Electorate::lowest() const {
  return *std::ranges::find_if(log_.members(), [this](NodeId node) { return !has_left(node); });
}

void keep_latest(std::optional<Proposal>& latest, const std::optional<Proposal>& other) {
  if (other && (!latest || latest->ballot < other->ballot)) latest = other;
}

}  // namespace tocsin::protocol::views
