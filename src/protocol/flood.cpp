#include "protocol/flood.hpp"

#include <algorithm>
#include <ranges>
#include <utility>
#include <variant>

namespace tocsin::protocol {
namespace {

// Nothing more is queued for a neighbor that is this far behind, such as a frozen one. Once it has
// caught up it gets the whole state, which unlike the history is bounded.
constexpr std::size_t backlog_max = std::size_t{64} << 10;

// A repeat is compared with only so much of the latest news. Missing it costs one needless notice.
constexpr std::size_t news_searched_max = 256;

// How far the flood stays behind the tree: until the ranks that the tree woke are out.
constexpr Duration lag = 5ms;
// While revokes keep coming, floods would take the processor from the very ranks that have yet to
// make theirs. So from the third flood in a run, each waits twice as long. A death ends the run.
constexpr Duration run_gap_max = 20ms;
constexpr int lag_doublings_max = 3;

template <typename Kind>
bool includes(const auto& batch) {
  return std::ranges::any_of(
      batch, [](const auto& news) { return std::holds_alternative<Kind>(news.fact); });
}

}  // namespace

Flood::Flood(NodeId self, const Overlay& overlay) : self_(self), shortcuts_(self, overlay) {
  for (const NodeId node : overlay.neighbors()) neighbors_.push_back({node});
}

bool Flood::learn(NodeId from, const Fact& fact, NodeId origin) {
  if (facts_.add(fact)) {
    if (std::holds_alternative<Death>(fact)) origin_of_death_ = origin;
    // Ranks on every node revoke as soon as they hear of a death. If each node began a tree of its
    // own, that would be the whole flood at once, so they all use the death's.
    if (std::holds_alternative<GroupKey>(fact) && from == self_) {
      origin = origin_of_death_.value_or(origin);
    }
    news_.push_back({fact, origin, {from}});
    ++fresh_;
    return true;
  }
  for (News& news : news_ | std::views::reverse | std::views::take(news_searched_max)) {
    if (news.fact != fact) continue;
    news.informed.push_back(from);
    break;
  }
  return false;
}

void Flood::on_overlay_changed(const Overlay& overlay) {
  shortcuts_.redraw(overlay);
  const std::vector<Neighbor> before = std::exchange(neighbors_, {});
  for (const NodeId node : overlay.neighbors()) {
    const auto known = std::ranges::find(before, node, &Neighbor::node);
    neighbors_.push_back(known != before.end() ? *known : Neighbor{node, true});
  }
}

void Flood::flush(Instant now, Outlet& outlet) {
  if (!news_.empty()) forward_news(now, outlet);
  send_everything_owed(outlet);
}

void Flood::forward_news(Instant now, Outlet& outlet) {
  std::vector<NodeId> everyone;
  for (Neighbor& neighbor : neighbors_) {
    if (outlet.notice_backlog(neighbor.node) > backlog_max) neighbor.is_owed_everything = true;
    everyone.push_back(neighbor.node);
  }
  const std::span<News> fresh = std::span(news_).last(std::exchange(fresh_, 0));
  const bool is_first_news = flood_at_ == Instant::max();
  if (includes<Death>(fresh) || (is_first_news && now > flooded_at_ + run_gap_max)) {
    floods_in_run_ = 0;
  }
  flood_at_ = std::min(flood_at_, now + lag * (1 << std::max(floods_in_run_ - 1, 0)));

  // An announcement wakes no rank, and may be the last thing that a node says.
  if (now >= flood_at_ || pace_ == Pace::at_once || includes<Announcement>(fresh)) {
    for (News& news : news_) forward(news, everyone, outlet);
    news_.clear();
    origin_of_death_.reset();
    flood_at_ = Instant::max();
    flooded_at_ = now;
    floods_in_run_ = std::min(floods_in_run_, lag_doublings_max) + 1;
  } else {
    for (News& news : fresh) {
      forward(news, pace_ == Pace::tree_first ? shortcuts_.relatives(news.origin) : everyone,
              outlet);
    }
  }
}

void Flood::forward(News& news, std::span<const NodeId> candidates, Outlet& outlet) {
  std::vector<NodeId> targets;
  for (const NodeId node : candidates) {
    if (std::ranges::count(news.informed, node) != 0) continue;
    if (std::ranges::find(neighbors_, node, &Neighbor::node)->is_owed_everything) continue;
    targets.push_back(node);
    news.informed.push_back(node);
  }
  if (!targets.empty()) outlet.send_notice(targets, news.fact, news.origin);
}

void Flood::send_everything_owed(Outlet& outlet) {
  std::vector<NodeId> owed;
  for (Neighbor& neighbor : neighbors_) {
    if (!neighbor.is_owed_everything || outlet.notice_backlog(neighbor.node) > 0) continue;
    neighbor.is_owed_everything = false;
    owed.push_back(neighbor.node);
    for (News& news : news_) news.informed.push_back(neighbor.node);
  }
  if (owed.empty()) return;
  for (const Fact& fact : facts_.all()) outlet.send_notice(owed, fact, self_);
}

Instant Flood::next_deadline(const Outlet& outlet) const {
  const bool can_pay = std::ranges::any_of(neighbors_, [&](const Neighbor& neighbor) {
    return neighbor.is_owed_everything && outlet.notice_backlog(neighbor.node) == 0;
  });
  return can_pay || fresh_ > 0 ? Instant::min() : flood_at_;
}

}  // namespace tocsin::protocol
