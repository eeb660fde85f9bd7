#include "protocol/paths/path_graph.hpp"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

namespace tocsin::protocol {
namespace {

// Empty unless half of the nodes have a working path.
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

}  // namespace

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
      edge.is_in_use |= path.is_in_use;
      edge.is_overdue |= path.is_overdue;
      edge.was_bad_when_idle |= path.was_bad_when_idle;
      edge.corrupts |= path.corrupts;
    }
  }
  Edges edges;
  for (auto& [ends, edge] : by_ends) {
    for (const NodeId end : {edge.low, edge.high}) {
      if (reports.contains(end)) edge.load = std::max(edge.load, reports.at(end).load);
    }
    edges.push_back(edge);
  }
  return edges;
}

bool subtract_baseline(Edges& edges, std::size_t member_count) {
  const std::optional<int> baseline = baseline_loss(edges, member_count);
  if (!baseline || *baseline > thresholds::baseline_loss_max) return false;
  // Losses in series multiply the delivered fractions, so the baseline is divided out.
  const auto excess = [base = *baseline](int loss) {
    return static_cast<std::uint8_t>(std::clamp(100 * (loss - base) / (100 - base), 0, 100));
  };
  for (Edge& edge : edges) edge.loss = {excess(edge.loss.mean), excess(edge.loss.sustained)};
  return true;
}

}  // namespace tocsin::protocol
