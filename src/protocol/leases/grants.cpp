#include "protocol/leases/grants.hpp"

#include <algorithm>
#include <utility>

#include "protocol/detector/timing.hpp"

namespace tocsin::protocol {
namespace {

using std::chrono::milliseconds;

constexpr Duration next_in_max = timing::ticks_per_heartbeat_max * timing::tick;

}  // namespace

Grants::Grants(const Settings& settings, const Overlay& overlay, Instant now,
               std::span<const ViewChange> history)
    : overlay_(overlay),
      self_(settings.self),
      length_(timing::lease_length(settings)),
      view_(static_cast<std::uint32_t>(history.size())),
      initial_end_(now + length_),
      recent_views_(length_ + timing::stop_margin) {
  // A node that has joined cannot tell how long ago the earlier views ended.
  if (!history.empty()) {
    const Overlay before(settings, history.first(history.size() - 1));
    stale_end_ = now + (2 * before.hops_max(before.lowest()) + 1) * hop();
    recent_views_.forget(now);
  }
  for (const NodeId node : overlay.neighbors())
    to_neighbors_[node] = {.heard_at = history.empty() ? now : Instant{}, .stale_end = stale_end_};
}

bool Grants::on_heard(Instant now, NodeId from, const Heartbeat& heartbeat) {
  ToNeighbor& neighbor = to_neighbors_.at(from);
  if (heartbeat.view >= view_) neighbor.stale_end = std::min(neighbor.stale_end, now + hop());
  const Duration next_in = std::min<Duration>(milliseconds(heartbeat.next_in), next_in_max);
  neighbor.latest = {heartbeat.sent, static_cast<std::uint16_t>(next_in / 1ms)};
  return now - std::exchange(neighbor.heard_at, now) > next_in_max + length_ / 3;
}

std::optional<Grant> Grants::grant(NodeId to, std::optional<Instant> own_lease) {
  const auto found = to_neighbors_.find(to);
  if (found == to_neighbors_.end() || !found->second.latest) return std::nullopt;
  ToNeighbor& neighbor = found->second;
  neighbor.was_refused = is_stopped();
  if (is_stopped()) return std::nullopt;

  Grant grant = *neighbor.latest;
  if (own_lease) grant.own_lease = std::max<Duration>(*own_lease - neighbor.heard_at, 0s) / 1ms;
  const Instant end = neighbor.heard_at + length_;
  towards_majority_[to] = std::max(towards_majority_[to], end);
  neighbor.end = std::max(neighbor.end, end + milliseconds(grant.next_in));
  return grant;
}

bool Grants::grant(Instant now, const RollCall& call) {
  if (is_stopped() || call.view != view_) return false;
  for (const NodeId node : call.applicants) {
    if (overlay_.contains(node)) towards_majority_[node] = now + length_;
  }
  return true;
}

OutstandingGrants Grants::accept(Instant now, const ViewChange& change) {
  stop(now);
  const auto time_until = [now](Instant end) {
    const Duration left = std::max<Duration>(end + timing::stop_margin - now, 0s);
    return static_cast<std::uint32_t>(std::chrono::ceil<milliseconds>(left).count());
  };
  OutstandingGrants outstanding{.stopped_for =
                                    static_cast<std::uint32_t>((now - *stopped_at_) / 1ms)};
  Instant majority_end = initial_end_;
  for (const auto& [node, cause] : change.evictions) {
    if (proves_processes_gone(cause)) continue;
    if (const auto found = towards_majority_.find(node); found != towards_majority_.end())
      majority_end = std::max(majority_end, found->second);
    if (const auto found = to_neighbors_.find(node); found != to_neighbors_.end()) {
      const Instant end = std::max(found->second.end, found->second.stale_end);
      outstanding.to_neighbors.push_back({node, time_until(end)});
    }
  }
  outstanding.majority_ends_in = time_until(majority_end);
  return outstanding;
}

// A new neighbor may still be in an earlier view, where it needs no grant from this node. But there
// it needs one from each of its old neighbors, and so has lost its lease soon after
//
//   any one of them was evicted as silent    by the slack, since the eviction waited for the end of
//                                            that neighbor's first-hand lease
//   or for any other reason                  by one hop
//   or else this node left that view         by one hop for each link between the two
std::vector<NodeId> Grants::on_view(Instant now, const ViewChange& change, const Overlay& before) {
  ++view_;
  stopped_at_.reset();
  recent_views_.on_change(now, before, change.admissions.size());
  std::erase_if(towards_majority_,
                [now](const auto& each) { return each.second + timing::stop_margin < now; });

  // The wait covers no first-hand lease that rests on the neighbors of a still earlier view.
  const bool is_plain = now >= stale_end_ + hop() &&
                        std::ranges::all_of(change.evictions, is_silence, &Eviction::cause);
  const Instant after_loss = std::max(
      stale_end_, now + (is_plain ? timing::second_hand_slack - timing::stop_margin : hop()));
  const bool is_redrawn =
      !change.admissions.empty() || before.is_complete() != overlay_.is_complete();
  stale_end_ =
      is_redrawn ? std::max(after_loss, now + (before.hops_max(self_) + 1) * hop()) : after_loss;

  std::erase_if(to_neighbors_, [this](const auto& each) {
    return !std::ranges::binary_search(overlay_.neighbors(), each.first);
  });
  std::vector<NodeId> refused;
  for (const NodeId node : overlay_.neighbors()) {
    const auto [entry, is_new] = to_neighbors_.try_emplace(node);
    if (entry->second.was_refused) refused.push_back(node);
    if (!is_new || !before.contains(node)) continue;
    const bool has_lost_neighbor = !std::ranges::all_of(
        before.neighbors_of(node), [this](NodeId other) { return overlay_.contains(other); });
    entry->second.stale_end = has_lost_neighbor ? after_loss : stale_end_;
  }
  return refused;
}

Instant Grants::all_leases_end(Instant stop) const {
  return std::max({stop, stale_end_, recent_views_.end()}) + (overlay_.hops_max(self_) + 2) * hop();
}

Duration Grants::hop() const { return length_ + next_in_max + timing::second_hand_slack; }

}  // namespace tocsin::protocol
