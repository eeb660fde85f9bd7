#include "sim/scenarios/fault_mix.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <string_view>
#include <vector>

#include "sim/faults.hpp"
#include "sim/scenarios/full_port.hpp"
#include "sim/scenarios/ring_workload.hpp"

namespace tocsin::sim {
namespace {

using Kind = PacketFilter::Kind;

struct LastingFault {
  std::string_view name;
  std::size_t victim_count = 0;
  std::size_t cost_max = 0;  // How many of the victims may be evicted.
  void (*inject)(Cluster&, const Nodes& victims) = nullptr;
};

Kind draw_kind(Cluster& cluster) {
  return std::array{Kind::tcp, Kind::large}[cluster.random().below(2)];
}

// The ring uses the path between two victims only if there is no other between them.
void break_pair(Cluster& cluster, const Nodes& victims) {
  const Kind kind = cluster.random().chance(0.2) ? Kind::all : draw_kind(cluster);
  cluster.network().cut_one_way({victims.front()}, {victims.back()}, 1, {kind});
  cluster.network().cut_one_way({victims.back()}, {victims.front()}, 1, {kind});
}

// The victims still reach each other.
void block_together(Cluster& cluster, const Nodes& victims) {
  cluster.network().cut_off(victims, 1, {draw_kind(cluster)});
}

template <int Percent>
void lose_at_each(Cluster& cluster, const Nodes& victims) {
  for (const NodeId node : victims) cluster.network().cut_off({node}, Percent / 100.0);
}

void fill(Cluster& cluster, const Nodes& victims) {
  fill_port(cluster, victims[0], {0.25, 1s, 1h});
}

void power_off(Cluster& cluster, const Nodes& victims) { cluster.machine(victims[0]).power_off(); }

constexpr std::array<LastingFault, 11> lasting_faults{{
    {"pair", 2, 1, break_pair},
    {"pair", 2, 1, break_pair},
    {"unused-pair", 3, 1, break_pair},
    {"rack", 2, 2, block_together},
    {"rack", 4, 4, block_together},
    {"port", 1, 1, block_together},
    {"port-loss-30", 1, 1, lose_at_each<30>},
    {"port-loss-15", 1, 1, lose_at_each<15>},
    {"ports-loss-10", 2, 0, lose_at_each<10>},
    {"full-port", 1, 0, fill},
    {"power-loss", 1, 1, power_off},
}};

struct Strike {
  const LastingFault* fault = nullptr;
  Nodes victims;
};

// The victims of a fault are consecutive in the ring, and no node suffers two faults.
std::vector<Strike> draw_strikes(Cluster& cluster) {
  Random& random = cluster.random();
  const std::size_t size = cluster.options().nodes;
  const std::size_t count = random.between(2, 3);
  std::vector<Strike> strikes;
  std::set<NodeId> taken;
  std::size_t cost = 0;
  while (strikes.size() < count) {
    Strike strike{&lasting_faults.at(random.below(lasting_faults.size()))};
    for (std::size_t next = random.below(size);
         strike.victims.size() < strike.fault->victim_count;) {
      strike.victims.push_back(node_at(next++ % size));
    }
    const auto is_taken = [&](NodeId node) { return taken.contains(node); };
    if (2 * (cost + strike.fault->cost_max) >= size ||
        std::ranges::any_of(strike.victims, is_taken))
      continue;
    cost += strike.fault->cost_max;
    taken.insert(strike.victims.begin(), strike.victims.end());
    strikes.push_back(std::move(strike));
  }
  return strikes;
}

// A path with tolerated loss stalls a link for a few seconds now and then.
bool data_flows(const Cluster& cluster, const RingWorkload& workload) {
  return std::ranges::all_of(cluster.live_nodes(), [&](NodeId node) {
    return cluster.checker().is_evicted(node) || workload.stall_of(node) < 5s;
  });
}

}  // namespace

FaultMixOutcome run_fault_mix(const Options& options) {
  Cluster cluster(options);
  using enum RingWorkload::Senders;
  const RingWorkload workload(cluster, cluster.random().chance(0.25) ? compute : wait);
  cluster.run_for(2s + cluster.random().up_to(5s));

  FaultMixOutcome outcome;
  const std::vector<Strike> strikes = draw_strikes(cluster);
  for (const auto& [fault, victims] : strikes) {
    if (cluster.random().chance(0.5)) cluster.run_for(cluster.random().up_to(10s));
    outcome.faults += fmt::format("{}@{}x{} ", fault->name, index_of(victims[0]), victims.size());
    fault->inject(cluster, victims);
  }

  // An eviction gives the ring new links, which may stall in turn, so the flow must last.
  const Instant start = cluster.now();
  const auto since_start = [&] { return cluster.now() - start; };
  while (!outcome.goes_on && since_start() < options.protocol.outage_timeout) {
    cluster.run_for(1s);
    if (!data_flows(cluster, workload)) outcome.stopped_for = since_start();
    outcome.goes_on = since_start() >= outcome.stopped_for + 25s;
  }

  outcome.healthy_evicted = evicted_nodes(cluster).size();
  for (const auto& [fault, victims] : strikes) {
    const auto evicted = std::ranges::count_if(
        victims, [&](NodeId node) { return cluster.checker().is_evicted(node); });
    outcome.healthy_evicted -= std::min(fault->cost_max, static_cast<std::size_t>(evicted));
  }
  return outcome;
}

}  // namespace tocsin::sim
