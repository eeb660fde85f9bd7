#include "protocol/leases/lease.hpp"

#include <algorithm>
#include <ranges>
#include <vector>

#include "protocol/detector/timing.hpp"

namespace tocsin::protocol {

using std::chrono::milliseconds;

// The time to join a roll call that a neighbor has begun. Heartbeats leave at least 0.5 s.
constexpr Duration second_hand_warning = 350ms;

Lease::Lease(const Settings& settings, const Overlay& overlay, Instant now, std::uint32_t view)
    : overlay_(overlay),
      self_(settings.self),
      length_(timing::lease_length(settings)),
      start_(now),
      view_(view),
      initial_end_(view == 0 ? settings.earliest_start.value_or(now) + length_ : Instant{}) {
  on_view(view);
}

void Lease::on_grant(NodeId from, std::uint32_t view, const Grant& grant) {
  const auto found = grants_.find(from);
  if (found == grants_.end()) return;
  FromNeighbor& granted = found->second;
  if (view > view_) {
    granted.early = {view, grant};
    return;
  }
  const Instant stamped = start_ + milliseconds(grant.stamp);
  granted.for_majority = std::max(granted.for_majority, stamped + length_);
  granted.first_hand =
      std::max(granted.first_hand, stamped + milliseconds(grant.next_in) + length_);
  if (!grant.own_lease) return;
  granted.second_hand = std::max(
      granted.second_hand, stamped + milliseconds(*grant.own_lease) + timing::second_hand_slack);
}

void Lease::on_roll_result(const RollResult& result) {
  by_roll_call_ = std::max(by_roll_call_, start_ + milliseconds(result.stamp) + length_);
}

void Lease::on_view(std::uint32_t view) {
  view_ = view;
  std::erase_if(grants_, [this](const auto& each) {
    return !std::ranges::binary_search(overlay_.neighbors(), each.first);
  });
  for (const NodeId node : overlay_.neighbors()) {
    if (const auto early = std::exchange(grants_[node].early, {}))
      on_grant(node, early->first, early->second);
  }
}

void Lease::advance(Instant now, bool grants_itself) {
  Instant first_hand = grants_.empty() ? Instant{} : Instant::max();
  Instant second_hand = first_hand;
  for (const FromNeighbor& granted : grants_ | std::views::values) {
    first_hand = std::min(first_hand, granted.first_hand);
    second_hand = std::min(second_hand, granted.second_hand);
  }
  const Instant by_heartbeats =
      std::max(initial_end_, granted_by_majority(grants_itself ? now + length_ : Instant{}));
  end_ = std::max({end_, by_heartbeats, by_roll_call_, std::min(first_hand, second_hand)});
  first_hand_end_ = std::max({by_heartbeats, by_roll_call_, first_hand});

  // A roll call cannot reach more nodes than the heartbeats do where all are neighbors.
  needs_roll_call_at_ = grants_.size() + 1 == overlay_.size()
                            ? Instant::max()
                            : std::min(std::max(by_heartbeats, first_hand) - length_ / 3,
                                       std::max(by_heartbeats, second_hand) - second_hand_warning);
}

// As in a ballot, a tie goes to the half with the lowest index.
Instant Lease::granted_by_majority(Instant by_self) const {
  const std::size_t member_count = overlay_.size();
  if (2 * (grants_.size() + 1) < member_count) return {};
  std::vector<Instant> ends{by_self};
  Instant by_lowest = overlay_.lowest() == self_ ? by_self : Instant{};
  for (const auto& [node, granted] : grants_) {
    ends.push_back(granted.for_majority);
    if (node == overlay_.lowest()) by_lowest = granted.for_majority;
  }
  ends.resize(member_count);
  std::ranges::sort(ends, std::greater{});
  return std::max(ends[member_count / 2], std::min(ends[(member_count - 1) / 2], by_lowest));
}

}  // namespace tocsin::protocol
