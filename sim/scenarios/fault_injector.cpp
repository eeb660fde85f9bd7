#include "sim/scenarios/fault_injector.hpp"

#include <algorithm>

#include "protocol/detector/timing.hpp"
#include "sim/describe.hpp"

namespace tocsin::sim {

using protocol::Node;

FaultInjector::FaultInjector(Cluster& cluster, FaultProfile profile, JobWorkload& job)
    : cluster_(cluster),
      job_(job),
      random_(cluster.random()),
      profile_(profile),
      gap_max_(random_.pick<Duration>({300ms, 2s, 6s})) {
  using T = FaultInjector;
  std::vector<Fault> allowed{&T::kill_rank, &T::crash_job};
  if (profile == FaultProfile::harmless) {
    allowed.push_back(&T::brief_pause);
  } else {
    allowed.insert(allowed.end(), {&T::crash_node, &T::power_off_node, &T::make_node_leave,
                                   &T::freeze_node, &T::isolate_node, &T::kill_agent});
  }
  if (profile == FaultProfile::arbitrary) {
    allowed.insert(allowed.end(),
                   {&T::pause_nodes, &T::partition, &T::cut_one_way, &T::report_unreachable,
                    &T::change_network_conditions, &T::degrade_paths});
  }
  faults_.push_back(random_.pick(allowed));
  for (const Fault fault : allowed) {
    if (random_.chance(0.4)) faults_.push_back(fault);
  }

  cluster.observe([this](NodeId node, const protocol::Event& event) {
    if (const auto* change = std::get_if<protocol::ViewChanged>(&event)) {
      check_evictions(node, *change);
    }
  });
}

void FaultInjector::check_evictions(NodeId node, const protocol::ViewChanged& change) {
  if (profile_ == FaultProfile::arbitrary) return;
  Nodes healthy;
  for (const protocol::Eviction& eviction : change.evictions) {
    if (!victims_.contains(eviction.node)) healthy.push_back(eviction.node);
  }
  if (healthy.empty()) return;

  // Of the last two nodes the lower wins the tie, even if it is the one that is cut off, or was
  // until a round trip ago. A node that was only frozen must not evict the other.
  const Conditions& network = cluster_.network().conditions();
  const Duration round_trip = 2 * (network.delay + network.jitter) + protocol::timing::tick;
  const bool is_cut_off =
      cut_off_until_.contains(node) && cluster_.now() <= cut_off_until_[node] + round_trip;
  Nodes remaining = cluster_.all_nodes();
  std::erase_if(remaining, [&](NodeId other) { return cluster_.checker().is_evicted(other); });
  const bool won_tie =
      remaining == Nodes{node} && is_cut_off && healthy.size() == 1 && node < healthy.front();
  if (!won_tie) cluster_.fail(node, "it evicts the healthy " + describe(healthy.front()));
}

void FaultInjector::start(Duration duration) {
  end_ = cluster_.now() + duration;
  cluster_.scheduler().after(random_.up_to(gap_max_), [this] { inject_fault(); });
}

void FaultInjector::inject_fault() {
  if (cluster_.now() >= end_) return;
  (this->*random_.pick(faults_))();
  // Half of the faults come so soon that they hit the recovery from the one before.
  const Duration gap = random_.up_to(random_.chance(0.5) ? 10ms : gap_max_);
  cluster_.scheduler().after(gap, [this] { inject_fault(); });
}

void FaultInjector::kill_rank() {
  Rank& rank = cluster_.rank(random_.below(cluster_.ranks().size()));
  rank.kill({CollectiveCount{world_group(0), 1}});
  const NodeId invalidator = node_at(random_.below(cluster_.options().nodes));
  cluster_.scheduler().after(random_.up_to(10ms), [this, invalidator, dead = rank.id()] {
    cluster_.machine(invalidator).submit([dead](Node& node, Instant) {
      node.invalidate_completed_collectives(dead);
    });
  });
}

void FaultInjector::brief_pause() {
  if (cluster_.now() < next_brief_pause_) return;
  const Duration tolerance = cluster_.options().protocol.pause_tolerance;
  const Duration length = random_.chance(0.5) ? tolerance : random_.up_to(tolerance);
  next_brief_pause_ = cluster_.now() + length + 1s;
  if (random_.chance(0.5)) {
    pause_for(draw_nodes(), length);
  } else {
    heal_after(cluster_.network().cut_off(draw_nodes()), length);
  }
}

void FaultInjector::crash_node() { cluster_.machine(draw_victim()).crash(); }

void FaultInjector::kill_agent() {
  Machine& machine = cluster_.machine(draw_victim());
  const Duration delay = random_.up_to(random_.pick<Duration>({1ms, 1s}));
  machine.after_sends(random_.between(1, 10), [&machine, delay] { machine.kill_agent(delay); });
}

void FaultInjector::power_off_node() {
  cluster_.machine(draw_victim()).power_off_after_sends(random_.between(1, 10));
}

void FaultInjector::make_node_leave() {
  Machine& machine = cluster_.machine(draw_victim());
  cluster_.trace(machine.id(), "leaves");
  machine.submit([](Node& node, Instant) { node.leave(); });
  cluster_.scheduler().after(random_.up_to(1s), [&machine] { machine.crash(); });
}

void FaultInjector::freeze_node() { pause_for({draw_victim()}, draw_length()); }

void FaultInjector::isolate_node() {
  const NodeId victim = draw_victim();
  const Duration length = draw_length();
  cut_off_until_[victim] = std::max(cut_off_until_[victim], cluster_.now() + length);
  heal_after(cluster_.network().cut_off({victim}), length);
}

void FaultInjector::crash_job() {
  for (const NodeId node : draw_nodes()) job_.host(node).crash_rank();
}

void FaultInjector::pause_nodes() { pause_for(draw_nodes(), draw_length()); }

void FaultInjector::partition() {
  heal_after(cluster_.network().cut_off(draw_nodes(), random_.pick({0.8, 1.0})), draw_length());
}

void FaultInjector::cut_one_way() {
  const Nodes from = draw_nodes();
  const Nodes to = draw_nodes();
  heal_after(cluster_.network().cut_one_way(from, to), draw_length());
}

void FaultInjector::degrade_paths() {
  using enum PacketFilter::Kind;
  const PacketFilter filter{random_.pick({all, udp, tcp, large}), random_.pick({1.0, 1.0, 0.25}),
                            random_.chance(0.5), random_.bits()};
  const Nodes side = draw_nodes();
  const double loss = random_.pick({0.3, 1.0});
  heal_after(cluster_.network().cut_off(side, loss, filter), draw_length());
}

void FaultInjector::report_unreachable() {
  Machine& reporter = cluster_.machine(draw_victim());
  const NodeId other = draw_victim();
  if (other == reporter.id()) return;
  const Duration length = std::min(draw_length(), end_ - cluster_.now());
  for (Duration delay = 0s; delay < length; delay += 1s) {
    cluster_.scheduler().after(delay, [&reporter, other, delay] {
      reporter.submit(
          [=](Node& node, Instant now) { node.report_stalled_link(now, other, now - delay); });
    });
  }
}

void FaultInjector::change_network_conditions() {
  cluster_.trace(NodeId{}, "the network's conditions change");
  cluster_.network().set_conditions({.jitter = random_.pick<Duration>({0ms, 5ms, 300ms}),
                                     .loss = random_.pick({0.0, 0.1, 0.5}),
                                     .duplication = random_.pick({0.0, 0.3}),
                                     .straggling = random_.pick({0.0, 0.05}),
                                     .straggle_max = 8s});
}

NodeId FaultInjector::draw_victim() {
  // Coordinators are taken from the low indices.
  const std::size_t nodes = cluster_.machines().size();
  const NodeId victim = node_at(random_.below(random_.chance(0.4) ? (nodes + 3) / 4 : nodes));
  victims_.insert(victim);
  return victim;
}

Nodes FaultInjector::draw_nodes() {
  const double share = random_.pick({0.0, 0.1, 0.5, 1.0});
  const NodeId certain = node_at(random_.below(cluster_.options().nodes));
  Nodes nodes = cluster_.all_nodes();
  std::erase_if(nodes, [&](NodeId node) { return node != certain && !random_.chance(share); });
  return nodes;
}

// Faults of a few seconds make the node's recovery race with its eviction.
Duration FaultInjector::draw_length() {
  return random_.up_to(random_.pick<Duration>({1s, 6s, 45s}));
}

void FaultInjector::pause_for(const Nodes& nodes, Duration length) {
  for (const NodeId node : nodes) cluster_.machine(node).pause();
  cluster_.scheduler().after(length, [this, nodes] {
    for (const NodeId node : nodes) cluster_.machine(node).resume();
  });
}

void FaultInjector::heal_after(SimulatedNetwork::CutId cut, Duration length) {
  cluster_.trace(NodeId{}, cluster_.network().describe_cut(cut) + " until " +
                               describe(cluster_.now() + length));
  cluster_.scheduler().after(length, [this, cut] { cluster_.network().heal(cut); });
}

}  // namespace tocsin::sim
