#include "protocol/paths/path_graph.hpp"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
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

// Rare corruption is harmless until it stops a link. From then on, the paths that have a tenth as
// much or more show where the fault is. What the others have is background.
void mark_rare_corruption(Edges& edges) {
  const auto stopped = std::ranges::find_if(edges, &Edge::is_stopped_by_rare_corruption);
  if (stopped == edges.end()) return;
  const Edge model = *stopped;
  for (Edge& edge : edges) {
    const auto share = [](const Edge& each) {
      return static_cast<double>(each.corrupt_tests) / std::max(each.tests, 1);
    };
    if (!edge.corrupts && 10 * share(edge) < share(model)) edge.corrupt_tests = 0;
    if (edge.corrupt_tests > 0) edge.state = std::max(edge.state, PathState::failing);
  }
}

// The groups of nodes that good paths join, the largest first.
std::vector<std::set<NodeId>> connected_components(const Edges& edges) {
  std::map<NodeId, std::vector<NodeId>> unvisited;
  for (const Edge& edge : edges) {
    for (const NodeId end : {edge.low, edge.high}) {
      std::vector<NodeId>& neighbors = unvisited[end];
      if (edge.seems_good()) neighbors.push_back(edge.other_end(end));
    }
  }
  std::vector<std::set<NodeId>> components;
  while (!unvisited.empty()) {
    std::set<NodeId>& component = components.emplace_back();
    for (std::vector<NodeId> next{unvisited.begin()->first}; !next.empty();) {
      const auto visited = unvisited.extract(next.back());
      next.pop_back();
      if (!visited) continue;
      component.insert(visited.key());
      next.insert(next.end(), visited.mapped().begin(), visited.mapped().end());
    }
  }
  std::ranges::stable_sort(components, std::greater(), &std::set<NodeId>::size);
  return components;
}

// Whole groups, since on a sparse overlay one node's few paths say little about its side. A node
// whose paths all happen to lead into such a group has no bad path to the rest, and stays.
std::set<NodeId> separated_from_largest_group(const Edges& edges) {
  const std::vector<std::set<NodeId>> components = connected_components(edges);
  std::map<NodeId, std::size_t> component_of;
  for (std::size_t index = 0; index < components.size(); ++index) {
    for (const NodeId node : components[index]) component_of[node] = index;
  }
  std::vector<int> excess_of_bad(components.size());
  for (const Edge& edge : edges) {
    const auto [first, second] = std::minmax(component_of[edge.low], component_of[edge.high]);
    if (first == 0 && second != 0) excess_of_bad[second] += edge.is_bad() ? 1 : -1;
  }
  std::set<NodeId> separated;
  for (std::size_t index = 1; index < components.size(); ++index) {
    if (excess_of_bad[index] > 0)
      separated.insert(components[index].begin(), components[index].end());
  }
  return separated;
}

}  // namespace

void remove_node(Edges& edges, NodeId node) {
  std::erase_if(edges, [node](const Edge& edge) { return edge.touches(node); });
}

std::vector<NodeId> remove_cut_off_nodes(Edges& edges) {
  const std::set<NodeId> separated = separated_from_largest_group(edges);
  std::erase_if(edges, [&](const Edge& edge) {
    return separated.contains(edge.low) || separated.contains(edge.high);
  });
  // An uplink may also pass a few paths. Of the nodes with more bad paths than others the worst
  // goes first, since each bad path counts against its healthy end too.
  for (std::vector removed(separated.begin(), separated.end());;) {
    std::map<NodeId, int> excess_of_bad;
    for (const Edge& edge : edges) {
      for (const NodeId end : {edge.low, edge.high}) excess_of_bad[end] += edge.is_bad() ? 1 : -1;
    }
    const auto worst = std::ranges::max_element(
        excess_of_bad, {}, [](const auto& entry) { return std::pair(entry.second, entry.first); });
    if (worst == excess_of_bad.end() || worst->second <= 0) return removed;
    removed.push_back(worst->first);
    remove_node(edges, worst->first);
  }
}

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
      edge.is_overdue |= path.is_overdue || path.will_end_job;
      edge.will_end_job |= path.will_end_job;
      edge.was_bad_when_idle |= path.was_bad_when_idle;
      edge.corrupts |= path.corrupts;
      edge.tests += path.tests.all;
      edge.corrupt_tests += path.tests.corrupt;
    }
  }
  Edges edges;
  for (auto& [ends, edge] : by_ends) {
    for (const NodeId end : {edge.low, edge.high}) {
      if (reports.contains(end)) edge.load = std::max(edge.load, reports.at(end).load);
    }
    edges.push_back(edge);
  }
  mark_rare_corruption(edges);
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
