#include "protocol/paths/blame.hpp"

#include <algorithm>
#include <cmath>
#include <compare>
#include <ranges>
#include <set>
#include <utility>

namespace tocsin::protocol {
namespace {

bool are_mostly_usable(const Edges& edges) {
  const auto usable = static_cast<std::size_t>(std::ranges::count_if(edges, &Edge::is_usable));
  return usable > 0 && 3 * usable >= 2 * edges.size();
}

// A link that corruption stops names a pair, and its tests mostly pass. So a node answers for such
// links only once a node at their other end has shown that the fault is not its own, or everywhere.
bool awaits_clearing_of_peer(const Edges& edges, NodeId node) {
  const auto is_cleared = [&](NodeId peer, const Edge& stopped) {
    int intact_tests = 0;
    int excess_of_intact = 0;
    for (const Edge& edge : edges) {
      if (!edge.touches(peer) || edge.touches(node)) continue;
      if (edge.corrupt_tests == 0) intact_tests += edge.tests;
      excess_of_intact += edge.corrupt_tests == 0 ? 1 : -1;
    }
    // How likely it is that all corrupt tests fell on the stopped path, if the others are as bad.
    const double chance =
        std::pow(stopped.tests / (stopped.tests + intact_tests + 1.0), stopped.corrupt_tests);
    return excess_of_intact > 0 && intact_tests > 0 &&
           (chance <= thresholds::clearing_chance_max ||
            intact_tests >= thresholds::clearing_tests_max);
  };
  bool awaits = false;
  for (const Edge& edge : edges) {
    if (!edge.touches(node) || !edge.is_stopped_by_rare_corruption()) continue;
    if (edge.will_end_job || is_cleared(edge.other_end(node), edge)) return false;
    awaits = true;
  }
  return awaits;
}

// One good path does not show that a node is sound: those behind a bad uplink reach each other, and
// a mildly lossy port has a path that measures as good by chance.
std::set<NodeId> with_mostly_good_paths(const Edges& edges) {
  std::map<NodeId, int> excess_of_good;
  for (const Edge& edge : edges) {
    if (!edge.seems_good() && !edge.is_doubtful()) continue;
    for (const NodeId end : {edge.low, edge.high})
      excess_of_good[end] += edge.seems_good() ? 1 : -1;
  }
  std::set<NodeId> nodes;
  for (const auto& [node, excess] : excess_of_good) {
    if (excess > 0) nodes.insert(node);
  }
  return nodes;
}

std::vector<Eviction> find_bad_ports(const Edges& edges, std::size_t member_count) {
  std::set<NodeId> with_good_path;
  for (const Edge& edge : edges) {
    if (edge.seems_good()) with_good_path.insert({edge.low, edge.high});
  }
  Edges others = edges;
  std::erase_if(others, [&](const Edge& edge) {
    return !with_good_path.contains(edge.low) || !with_good_path.contains(edge.high);
  });
  const std::vector<NodeId> cut_off = remove_cut_off_nodes(others);
  const std::set<NodeId> sound = with_mostly_good_paths(others);

  struct PathCounts {
    int doubtful = 0;
    int bad = 0;
    int lossy = 0;
    int corrupting = 0;
    // If not, faults at its peers may explain all its bad paths.
    bool fails_a_sound_peer = false;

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
      // One to a node that is cut off would be bad whatever this port is like.
      if (std::ranges::count(cut_off, peer) > 0) continue;
      const bool is_bad = edge.is_bad(thresholds::bad_port_loss);
      PathCounts& counts = counts_by_node[end];
      ++counts.doubtful;
      counts.bad += is_bad ? 1 : 0;
      counts.lossy += edge.loss.sustained >= thresholds::bad_port_loss ? 1 : 0;
      counts.corrupting += edge.corrupts ? 1 : 0;
      counts.fails_a_sound_peer |= is_bad && sound.contains(peer);
    }
  }

  std::vector<Eviction> found;
  for (const auto& [node, counts] : counts_by_node) {
    if (counts.bad < 2 || 2 * counts.bad <= counts.doubtful || !counts.fails_a_sound_peer) continue;
    found.push_back({node, counts.cause()});
  }
  // Where a large share of all paths is bad, some nodes have only bad ones by chance.
  if (2 * (found.size() + cut_off.size()) > member_count || !are_mostly_usable(others)) return {};
  return found;
}

// Removes one end of each bad path in use: the greedy approximation of a minimum vertex cover.
// Returns false if both ends of such a path must stay.
bool cover_paths_in_use(Edges& edges, std::vector<Eviction>& chosen,
                        const EvictionCheck& may_evict) {
  while (std::ranges::any_of(edges, &Edge::stops_the_job)) {
    struct Gain {
      int in_use = 0;
      int bad = 0;
      NodeId node{};  // Spare nodes have the highest indices, and are the cheapest to lose.
      auto operator<=>(const Gain&) const = default;
    };
    std::map<NodeId, Gain> gains;
    for (const Edge& edge : edges | std::views::filter(&Edge::is_doubtful)) {
      for (const NodeId end : {edge.low, edge.high}) {
        Gain& gain = gains[end];
        gain = {gain.in_use + (edge.stops_the_job() ? 1 : 0), gain.bad + 1, end};
      }
    }
    std::set<Gain, std::greater<>> best_first;
    for (const auto& [node, gain] : gains) {
      if (gain.in_use > 0) best_first.insert(gain);
    }
    const auto best = std::ranges::find_if(
        best_first, [&](const Gain& gain) { return may_evict(chosen, gain.node); });
    if (best == best_first.end()) return false;
    chosen.push_back({best->node, EvictionCause::unreachable});
    remove_node(edges, best->node);
  }
  return true;
}

std::vector<Eviction> blame_pair(const Edges& edges, const EvictionCheck& may_evict) {
  const auto blocking = std::ranges::find_if(edges, &Edge::stops_the_job);
  if (blocking == edges.end()) return {};
  const auto has_good_path = [&](NodeId node) {
    return std::ranges::any_of(
        edges, [&](const Edge& edge) { return edge.touches(node) && edge.is_good(); });
  };
  // An end with no good path may have a bad port, which takes a little longer to establish.
  const bool are_both_sound = has_good_path(blocking->low) && has_good_path(blocking->high);
  if (!are_both_sound && !blocking->is_stopped_by_rare_corruption()) return {};

  Edges others;
  Edges troubled;
  for (const Edge& edge : edges)
    (edge.is_doubtful() && !edge.is_usable() ? troubled : others).push_back(edge);
  if (!are_mostly_usable(others)) return {};
  for (const NodeId end : {blocking->high, blocking->low}) {
    const bool explains_all =
        std::ranges::all_of(troubled, [end](const Edge& edge) { return edge.touches(end); });
    if (!explains_all || !may_evict({}, end)) continue;
    const bool is_port = blocking->corrupts && troubled.size() > 1;
    return {{end, is_port ? EvictionCause::port_corrupting : EvictionCause::unreachable}};
  }
  return {};
}

std::vector<Eviction> last_resort(Edges edges, std::size_t member_count,
                                  const EvictionCheck& may_evict) {
  std::vector<Eviction> chosen;
  // Covering only their paths in use might cost the healthy ends, and the moved ranks would then
  // meet the same fault on other paths.
  for (const NodeId node : remove_cut_off_nodes(edges)) {
    if (!may_evict(chosen, node)) return {};
    chosen.push_back({node, EvictionCause::unreachable});
  }
  const bool is_cure = cover_paths_in_use(edges, chosen, may_evict) && are_mostly_usable(edges);
  return is_cure && 2 * chosen.size() < member_count ? chosen : std::vector<Eviction>{};
}

struct Job {
  const std::vector<NodeId>& members;
  bool survives_evictions = false;
};

std::vector<Eviction> blame(Edges edges, const Job& job, const EvictionCheck& is_dispensable) {
  if (job.members.size() == 2) {
    const bool is_bad = !edges.empty() && edges[0].is_bad();
    if (is_bad && is_dispensable({}, job.members[1]))
      return {{job.members[1], EvictionCause::unreachable}};
    return {};
  }
  if (!subtract_baseline(edges, job.members.size())) return {};

  const auto may_evict = [&](const std::vector<Eviction>& others, NodeId node) {
    return !awaits_clearing_of_peer(edges, node) && is_dispensable(others, node);
  };
  std::vector<Eviction> chosen;
  for (const Eviction& port : find_bad_ports(edges, job.members.size())) {
    if (chosen.size() < thresholds::ports_per_view_max && may_evict(chosen, port.node))
      chosen.push_back(port);
  }
  if (chosen.empty()) chosen = blame_pair(edges, may_evict);
  const auto is_overdue = [](const Edge& edge) { return edge.is_overdue && edge.is_bad(); };
  if (chosen.empty() && job.survives_evictions && std::ranges::any_of(edges, is_overdue)) {
    chosen = last_resort(edges, job.members.size(), may_evict);
  }
  return chosen;
}

}  // namespace

Verdict place_blame(const HealthReports& reports, const std::vector<NodeId>& members,
                    const EvictionCheck& may_evict) {
  const Job job{members, std::ranges::any_of(reports | std::views::values,
                                             &HealthReport::survives_evictions)};
  const auto accuses_somebody = [&job](const Edges& edges) {
    return !blame(edges, job, [](const auto&, NodeId) { return true; }).empty();
  };
  Edges edges = merge_reports(reports, members);
  if (!accuses_somebody(edges)) return {};

  // A path that may be only full stays doubtful, but does not count as bad.
  bool would_hold_help = false;
  for (Edge& edge : edges | std::views::filter(&Edge::may_be_only_full)) {
    would_hold_help |=
        edge.is_bad(thresholds::bad_port_loss) && edge.load != PortLoad::despite_hold;
    edge.state = std::min(edge.state, PathState::failing);
    edge.loss.sustained = 0;
  }
  if (!accuses_somebody(edges)) return {.needs_hold = would_hold_help};
  return {.evictions = blame(std::move(edges), job, may_evict)};
}

}  // namespace tocsin::protocol
