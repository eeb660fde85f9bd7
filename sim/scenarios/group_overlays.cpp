#include "sim/scenarios/group_overlays.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>
#include <vector>

#include "protocol/overlay.hpp"
#include "sim/cluster.hpp"

namespace tocsin::sim {
namespace {

struct Line {
  NodeId revoker{};
  Nodes nodes;  // Sorted.
};

std::vector<Line> lines_of(Cluster& cluster, Lines which) {
  const auto width = static_cast<std::size_t>(std::sqrt(cluster.ranks().size()));
  const auto node_of = [&](std::size_t row, std::size_t column) {
    return node_at((row * width + column) / cluster.options().ranks_per_node);
  };
  std::vector<Line> lines;
  for (std::size_t index = 0; index < (which == Lines::all ? width : 1); ++index) {
    std::set<NodeId> row;
    std::set<NodeId> column;
    for (std::size_t other = 0; other < width; ++other) {
      row.insert(node_of(index, other));
      column.insert(node_of(other, index));
    }
    const NodeId revoker = node_of(index, index);
    if (which != Lines::column) lines.push_back({revoker, {row.begin(), row.end()}});
    if (which != Lines::row) lines.push_back({revoker, {column.begin(), column.end()}});
  }
  return lines;
}

void forward(Cluster& cluster, const Line& line, std::uint32_t number, NodeId self, NodeId from) {
  const auto place = std::ranges::find(line.nodes, self) - line.nodes.begin();
  const protocol::Overlay overlay(
      {.job = JobId{number}, .self = node_at(place), .node_count = line.nodes.size()});
  Nodes targets;
  for (const NodeId neighbor : overlay.neighbors()) {
    if (line.nodes[index_of(neighbor)] != from) targets.push_back(line.nodes[index_of(neighbor)]);
  }
  cluster.machine(self).submit([targets, number](protocol::Node& node, Instant) {
    for (const NodeId target : targets) node.send(target, wire::encode(number));
  });
}

}  // namespace

FloodCost run_line_revokes(const Options& options, const LineTrial& trial) {
  Cluster cluster(options);
  cluster.run_for(5s + cluster.random().up_to(1s));
  const std::vector<Line> lines = lines_of(cluster, trial.lines);
  for (std::size_t left = trial.silent_nodes; left > 0;) {
    const NodeId node = cluster.random().pick(cluster.live_nodes());
    if (std::ranges::count(lines, node, &Line::revoker) != 0) continue;
    cluster.machine(node).power_off();
    --left;
  }

  std::set<std::pair<std::uint32_t, NodeId>> waiting;
  for (std::uint32_t number = 0; number < lines.size(); ++number) {
    for (const NodeId node : lines[number].nodes) {
      if (cluster.machine(node).is_alive() && node != lines[number].revoker) {
        waiting.emplace(number, node);
      }
    }
  }
  cluster.observe([&](NodeId node, const protocol::Event& event) {
    if (const auto* revoked = std::get_if<protocol::Revoked>(&event)) {
      waiting.erase({revoked->group.id - first_lent_group_id, node});
    } else if (const auto* received = std::get_if<protocol::Received>(&event)) {
      const std::uint32_t number = wire::decode<std::uint32_t>(received->payload).value();
      if (waiting.erase({number, node}) != 0) {
        forward(cluster, lines[number], number, node, received->from);
      }
    }
  });

  // Heartbeats are counted over as long a time, and taken off.
  const auto sent = [&] { return cluster.total(&protocol::Counters::datagrams_sent); };
  const Instant start = cluster.now();
  const std::uint64_t sent_before = sent();
  for (std::uint32_t number = 0; number < lines.size(); ++number) {
    const NodeId revoker = lines[number].revoker;
    const GroupKey key{first_lent_group_id + number, 1};
    if (trial.own_overlays) {
      forward(cluster, lines[number], number, revoker, revoker);
    } else {
      cluster.checker().on_revoke_called(key);
      cluster.machine(revoker).submit([key](protocol::Node& node, Instant) { node.revoke(key); });
    }
  }
  if (!cluster.run_until([&](const Cluster&) { return waiting.empty(); }, 60s)) {
    cluster.fail(NodeId{}, "a revoke has not reached every member");
  }
  const Duration time_to_last = cluster.now() - start;
  cluster.run_for(start + 1s - cluster.now());
  const std::uint64_t sent_after = sent();
  cluster.run_for(1s);
  const std::uint64_t with_notices = sent_after - sent_before;
  return {.time_to_last = time_to_last,
          .datagrams = with_notices - std::min(with_notices, sent() - sent_after)};
}

}  // namespace tocsin::sim
