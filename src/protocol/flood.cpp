#include "protocol/flood.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tocsin::protocol {
namespace {

// Nothing more is queued for a neighbor that is this far behind, such as a frozen one. Once it has
// caught up it gets the whole state, which unlike the history is bounded.
constexpr std::size_t backlog_max = std::size_t{64} << 10;

// A repeat is compared with only so much of the latest news. Missing it costs one needless notice.
constexpr std::size_t news_searched_max = 256;

}  // namespace

Flood::Flood(std::span<const NodeId> neighbors) {
  for (const NodeId node : neighbors) neighbors_.push_back({node});
}

bool Flood::learn(NodeId from, const Fact& fact) {
  if (facts_.add(fact)) {
    news_.push_back({fact, {from}});
    return true;
  }
  for (News& news : news_ | std::views::reverse | std::views::take(news_searched_max)) {
    if (news.fact != fact) continue;
    news.told_by.push_back(from);
    break;
  }
  return false;
}

void Flood::set_neighbors(std::span<const NodeId> neighbors) {
  const std::vector<Neighbor> before = std::exchange(neighbors_, {});
  for (const NodeId node : neighbors) {
    const auto known = std::ranges::find(before, node, &Neighbor::node);
    neighbors_.push_back(known != before.end() ? *known : Neighbor{node, true});
  }
}

void Flood::flush(Outlet& outlet) {
  if (!news_.empty()) forward_news(outlet);

  std::vector<NodeId> owed;
  for (Neighbor& neighbor : neighbors_) {
    if (!neighbor.is_owed_everything || outlet.notice_backlog(neighbor.node) > 0) continue;
    neighbor.is_owed_everything = false;
    owed.push_back(neighbor.node);
  }
  if (owed.empty()) return;
  for (const Fact& fact : facts_.all()) outlet.send_notice(owed, fact);
}

void Flood::forward_news(Outlet& outlet) {
  for (Neighbor& neighbor : neighbors_) {
    if (outlet.notice_backlog(neighbor.node) > backlog_max) neighbor.is_owed_everything = true;
  }
  std::vector<NodeId> targets;
  targets.reserve(neighbors_.size());
  for (const News& news : news_) {
    targets.clear();
    for (const auto& [node, is_owed_everything] : neighbors_) {
      if (!is_owed_everything && std::ranges::count(news.told_by, node) == 0) {
        targets.push_back(node);
      }
    }
    outlet.send_notice(targets, news.fact);
  }
  news_.clear();
}

bool Flood::wants_flush(const Outlet& outlet) const {
  return !news_.empty() || std::ranges::any_of(neighbors_, [&](const Neighbor& neighbor) {
    return neighbor.is_owed_everything && outlet.notice_backlog(neighbor.node) == 0;
  });
}

}  // namespace tocsin::protocol
