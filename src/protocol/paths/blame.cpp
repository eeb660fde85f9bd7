#include "protocol/paths/blame.hpp"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

namespace tocsin::protocol {
namespace {

// A path is good if its loss exceeds the network's baseline by at most this.
constexpr int good_percent_max = 12;
// Well above the 19% that a path loses between two ports which each lose a tolerated 10%.
constexpr int lossy_pair_percent = 27;
// If the median node's best path loses more, the network is too lossy for any comparison.
constexpr int baseline_percent_max = 20;

// Both ends' reports of one path.
struct Edge {
  NodeId low{};
  NodeId high{};
  PathState state = PathState::unknown;
  LossRate loss;  // After `subtract_baseline`, only the excess over the baseline.
  bool has_stalled_link = false;
  bool corrupts = false;

  [[nodiscard]] bool touches(NodeId node) const { return low == node || high == node; }
  [[nodiscard]] bool is_good() const {
    return state == PathState::working_throughout && loss.mean <= good_percent_max;
  }
  // Weaker than `is_good`: enough to clear the ports at its own ends, but not to blame another
  // path.
  [[nodiscard]] bool seems_good() const { return state != PathState::unknown && !is_doubtful(); }
  [[nodiscard]] bool is_doubtful() const {
    return state >= PathState::failing || loss.mean > good_percent_max;
  }
  [[nodiscard]] bool is_bad(int lossy_percent) const {
    return state == PathState::broken || loss.sustained >= lossy_percent;
  }
};

using Edges = std::vector<Edge>;

Edges merge_reports(const HealthReports& reports, const std::vector<NodeId>& members) {
  std::map<std::pair<NodeId, NodeId>, Edge> by_ends;
  for (const auto& [reporter, report] : reports) {
    for (const PathReport& path : report.paths) {
      if (path.peer == reporter || !std::ranges::binary_search(members, path.peer)) continue;
      const std::pair<NodeId, NodeId> ends = std::minmax(reporter, path.peer);
      Edge& edge = by_ends.try_emplace(ends, Edge{ends.first, ends.second}).first->second;
      // A firewall may block connections one way only, so the worse report counts.
      edge.state = std::max(edge.state, path.state);
      edge.loss = edge.loss.worse_of(path.loss);
      edge.has_stalled_link |= path.has_stalled_link;
      edge.corrupts |= path.corrupts;
    }
  }
  Edges edges;
  for (const auto& [ends, edge] : by_ends) edges.push_back(edge);
  return edges;
}

// The loss on the median node's best path. Empty unless half of the nodes have a working path.
std::optional<int> baseline_loss(const Edges& edges, std::size_t member_count) {
  std::map<NodeId, int> best;
  for (const Edge& edge : edges) {
    if (edge.state != PathState::working_throughout) continue;
    for (const NodeId end : {edge.low, edge.high}) {
      int& loss = best.try_emplace(end, edge.loss.mean).first->second;
      loss = std::min<int>(loss, edge.loss.mean);
    }
  }
  const auto best_losses = best | std::views::values;
  std::vector<int> losses(best_losses.begin(), best_losses.end());
  const std::size_t median = (member_count - 1) / 2;
  if (median >= losses.size()) return std::nullopt;
  std::ranges::sort(losses);
  return losses[median];
}

// Losses in series multiply the delivered fractions, so the baseline is divided out.
void subtract_baseline(Edges& edges, int baseline) {
  const auto excess = [baseline](int loss) {
    return static_cast<std::uint8_t>(
        std::clamp(100 * (loss - baseline) / (100 - baseline), 0, 100));
  };
  for (Edge& edge : edges) edge.loss = {excess(edge.loss.mean), excess(edge.loss.sustained)};
}

bool are_mostly_good(const Edges& edges) {
  const auto good = static_cast<std::size_t>(std::ranges::count_if(edges, &Edge::is_good));
  return good > 0 && 3 * good >= 2 * edges.size();
}

std::vector<Eviction> find_bad_ports(Edges edges, std::size_t member_count) {
  std::set<NodeId> with_good_path;
  for (const Edge& edge : edges) {
    if (edge.seems_good()) with_good_path.insert({edge.low, edge.high});
  }

  struct PathCounts {
    int doubtful = 0;
    int bad = 0;
    int lossy = 0;
    int corrupting = 0;
    // If not, bad ports at its peers may explain all its bad paths.
    bool fails_a_good_port = false;

    [[nodiscard]] EvictionCause cause() const {
      if (2 * corrupting >= bad) return EvictionCause::port_corrupting;
      return 2 * lossy >= bad ? EvictionCause::port_lossy : EvictionCause::port_blocked;
    }
  };
  std::map<NodeId, PathCounts> counts_by_node;
  for (const Edge& edge : edges) {
    for (const auto& [end, peer] : {std::pair(edge.low, edge.high), {edge.high, edge.low}}) {
      // A path to a node that is paused or dead is neither good nor doubtful.
      if (with_good_path.contains(end) || !edge.is_doubtful()) continue;
      const bool is_bad = edge.is_bad(PathReport::lossy_percent);
      PathCounts& counts = counts_by_node[end];
      ++counts.doubtful;
      counts.bad += is_bad ? 1 : 0;
      counts.lossy += edge.loss.sustained >= PathReport::lossy_percent ? 1 : 0;
      counts.corrupting += edge.corrupts ? 1 : 0;
      counts.fails_a_good_port |= is_bad && with_good_path.contains(peer);
    }
  }

  std::vector<Eviction> found;
  for (const auto& [node, counts] : counts_by_node) {
    if (counts.bad < 2 || 2 * counts.bad <= counts.doubtful || !counts.fails_a_good_port) continue;
    found.push_back({node, counts.cause()});
  }
  // Where a large share of all paths is bad, some nodes have only bad ones by chance.
  std::erase_if(edges, [&](const Edge& edge) {
    return !with_good_path.contains(edge.low) || !with_good_path.contains(edge.high);
  });
  if (2 * found.size() > member_count || !are_mostly_good(edges)) return {};
  return found;
}

// Evicting any one of the returned nodes removes all bad paths. The first is preferred.
std::vector<NodeId> find_bad_pair(const Edges& edges) {
  Edges doubtful;
  Edges others;
  for (const Edge& edge : edges) (edge.is_doubtful() ? doubtful : others).push_back(edge);
  const auto blocking = std::ranges::find_if(doubtful, [](const Edge& edge) {
    return edge.has_stalled_link && edge.is_bad(lossy_pair_percent);
  });
  if (blocking == doubtful.end() || !are_mostly_good(others)) return {};

  // Spare nodes have the highest indices, and are the cheapest to lose.
  std::vector<NodeId> ends{blocking->high, blocking->low};
  const auto has_good_path = [&](NodeId node) {
    return std::ranges::any_of(
        others, [&](const Edge& edge) { return edge.touches(node) && edge.is_good(); });
  };
  // An end with no good path may have a bad port, which takes a little longer to establish.
  if (!std::ranges::all_of(ends, has_good_path)) return {};
  std::erase_if(ends, [&](NodeId node) {
    return !std::ranges::all_of(doubtful, [&](const Edge& edge) { return edge.touches(node); });
  });
  return ends;
}

}  // namespace

std::vector<Eviction> place_blame(const HealthReports& reports, const std::vector<NodeId>& members,
                                  const EvictionCheck& may_evict) {
  Edges edges = merge_reports(reports, members);
  if (members.size() == 2) {
    const bool is_bad = !edges.empty() && edges[0].is_bad(lossy_pair_percent);
    if (is_bad && may_evict({}, members[1])) return {{members[1], EvictionCause::unreachable}};
    return {};
  }

  const std::optional<int> baseline = baseline_loss(edges, members.size());
  if (!baseline || *baseline > baseline_percent_max) return {};
  subtract_baseline(edges, *baseline);

  std::vector<Eviction> chosen;
  for (const Eviction& port : find_bad_ports(edges, members.size())) {
    if (may_evict(chosen, port.node)) chosen.push_back(port);
  }
  if (!chosen.empty()) return chosen;
  for (const NodeId end : find_bad_pair(edges)) {
    if (may_evict({}, end)) return {{end, EvictionCause::unreachable}};
  }
  return {};
}

bool may_be_only_full(const HealthReports& reports, NodeId accused) {
  std::set<NodeId> bad;  // Both by the other end of the path.
  std::set<NodeId> bad_when_idle;
  bool loses_packets = false;
  for (const auto& [reporter, report] : reports) {
    for (const PathReport& path : report.paths) {
      if (!path.is_bad() || (reporter != accused && path.peer != accused)) continue;
      const NodeId other = reporter == accused ? path.peer : reporter;
      bad.insert(other);
      if (path.was_bad_when_idle) bad_when_idle.insert(other);
      loses_packets |= path.loss.mean > 0;
    }
  }
  return loses_packets && 2 * bad_when_idle.size() <= bad.size();
}

}  // namespace tocsin::protocol
