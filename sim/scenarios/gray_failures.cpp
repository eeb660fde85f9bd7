#include "sim/scenarios/gray_failures.hpp"

#include <algorithm>

#include "sim/faults.hpp"
#include "sim/scenarios/full_port.hpp"
#include "sim/scenarios/ring_workload.hpp"

namespace tocsin::sim {
namespace {

using Inject = decltype(GrayFailure::inject);
using Kind = PacketFilter::Kind;
using enum GrayFailure::Cost;

constexpr Duration fault_length = 45s;
constexpr Duration eviction_limit = 30s;

Inject bad_ports(double loss, Kind kind = Kind::all) {
  return [=](Cluster& cluster, const Nodes& victims) {
    for (const NodeId node : victims) cluster.network().cut_off({node}, loss, {kind});
  };
}

Inject bad_pair(double loss, Kind kind = Kind::all) {
  return [=](Cluster& cluster, const Nodes& pair) {
    cluster.network().cut_one_way({pair[0]}, {pair[1]}, loss, {kind});
    cluster.network().cut_one_way({pair[1]}, {pair[0]}, loss, {kind});
  };
}

Inject bad_network(double loss, PacketFilter filter = {}) {
  return [=](Cluster& cluster, const Nodes&) mutable {
    filter.hash_seed = cluster.random().bits();
    cluster.network().cut_one_way(cluster.all_nodes(), cluster.all_nodes(), loss, filter);
  };
}

Inject both(const Inject& first, const Inject& second) {
  return [=](Cluster& cluster, const Nodes& victims) {
    first(cluster, victims);
    second(cluster, victims);
  };
}

// That share of the TCP tests is corrupt, each way. At 5% hardly any record of 1 MiB passes.
Inject corrupting_port(double share) {
  return [=](Cluster& cluster, const Nodes& victims) { cluster.network().corrupt(victims, share); };
}

void corrupts_inbound(Cluster& cluster, const Nodes& victims) {
  cluster.network().corrupt_one_way(cluster.all_nodes(), victims, 0.06);
}

void corrupts_pair(Cluster& cluster, const Nodes& pair) {
  cluster.network().corrupt_one_way({pair[0]}, {pair[1]}, 0.2);
}

Inject corrupting_network(double share) {
  return [=](Cluster& cluster, const Nodes&) {
    cluster.network().corrupt_one_way(cluster.all_nodes(), cluster.all_nodes(), share);
  };
}

// The first full-sized datagram between agents then stops its control link.
void send_long_message(Cluster& cluster, const Nodes&) {
  cluster.machine(node_at(0)).submit([](protocol::Node& node, Instant) {
    node.send(node_at(1), Bytes(5000));
  });
}

void lossy_inbound(Cluster& cluster, const Nodes& victims) {
  cluster.network().cut_one_way(cluster.all_nodes(), victims, 0.25);
}

void lossy_outbound(Cluster& cluster, const Nodes& victims) {
  cluster.network().cut_one_way(victims, cluster.all_nodes(), 0.25);
}

Inject slow_port(Duration delay) {
  return
      [=](Cluster& cluster, const Nodes& victims) { cluster.network().slow_down(victims, delay); };
}

// Down for that share of the pause tolerance, and then up again.
Inject flapping_port(double loss, Kind kind = Kind::all, int down_percent = 100, Duration up = 1s) {
  return [=](Cluster& cluster, const Nodes& victims) {
    const Duration down = cluster.options().protocol.pause_tolerance * down_percent / 100;
    for (Duration start = 0s; start + down < fault_length; start += down + up) {
      cluster.scheduler().after(start, [=, &cluster] {
        const SimulatedNetwork::CutId cut = cluster.network().cut_off(victims, loss, {kind});
        cluster.scheduler().after(down, [cut, &cluster] { cluster.network().heal(cut); });
      });
    }
  };
}

Inject full_ports(double overflow, Kind kind = Kind::all, bool obeys_holds = true) {
  return [=](Cluster& cluster, const Nodes& victims) {
    for (const NodeId node : victims) {
      fill_port(cluster, node,
                {overflow, cluster.random().up_to(2s), fault_length, {kind}, obeys_holds});
    }
  };
}

// The port has been full for a while when it goes bad, and may just have been found to be sound.
Inject full_and_bad_port(double loss, Kind kind = Kind::all) {
  return [=](Cluster& cluster, const Nodes& victims) {
    const Duration before = cluster.random().up_to(20s);
    const Overload overload{0.25, cluster.random().up_to(2s), before + fault_length};
    fill_port(cluster, victims[0], overload);
    cluster.run_for(before);
    cluster.network().cut_off(victims, loss, {kind});
  };
}

void full_port_and_tolerated_loss(Cluster& cluster, const Nodes& victims) {
  full_ports(0.25)(cluster, victims);
  bad_ports(0.1)(cluster, victims);
}

// Every node reads from a file server, through ports that have room for it.
Inject beside_file_traffic(const Inject& fault) {
  return [=](Cluster& cluster, const Nodes& victims) {
    for (const NodeId node : cluster.all_nodes()) {
      fill_port(cluster, node, {.length = fault_length, .obeys_holds = false});
    }
    fault(cluster, victims);
  };
}

// Another program keeps sending through the port, however much is lost.
void lossy_port_that_sends(Cluster& cluster, const Nodes& victims) {
  bad_ports(0.4)(cluster, victims);
  for (Duration delay = 0s; delay < fault_length; delay += 1s) {
    cluster.scheduler().after(delay, [&machine = cluster.machine(victims[0])] {
      machine.submit(
          [](protocol::Node& node, Instant now) { node.set_port_rate(now, {.sent = 10 << 20}); });
    });
  }
}

// The bad pair is one that the ring does not use. It keeps every hold running to its full length.
void full_port_and_unused_bad_pair(Cluster& cluster, const Nodes& victims) {
  full_port_and_tolerated_loss(cluster, {victims[0]});
  bad_pair(0.4)(cluster, {victims[1], victims[3]});
}

void tcp_and_loss(Cluster& cluster, const Nodes& victims) {
  cluster.network().cut_off({victims[0]}, 1, {Kind::tcp});
  cluster.network().cut_off({victims[1]}, 0.3);
}

void bad_port_and_power_loss(Cluster& cluster, const Nodes& victims) {
  cluster.network().cut_off({victims[0]}, 1, {Kind::large});
  cluster.scheduler().after(cluster.random().up_to(12s),
                            [&machine = cluster.machine(victims[1])] { machine.power_off(); });
}

// TCP fails everywhere, and comes back node by node within the pause tolerance.
void uneven_recovery(Cluster& cluster, const Nodes&) {
  const Duration pause = cluster.options().protocol.pause_tolerance;
  for (const NodeId node : cluster.all_nodes()) {
    const SimulatedNetwork::CutId cut = cluster.network().cut_off({node}, 1, {Kind::tcp});
    cluster.scheduler().after(20s + cluster.random().up_to(pause),
                              [cut, &cluster] { cluster.network().heal(cut); });
  }
}

// Two victims are next to each other in the ring, so that the program needs the link between them.
Nodes choose_victims(Cluster& cluster, std::size_t count) {
  const std::size_t size = cluster.options().nodes;
  const std::size_t first = cluster.random().chance(0.3) ? 0 : cluster.random().below(size);
  Nodes victims;
  for (std::size_t step = 0; step < count; ++step) {
    victims.push_back(node_at((first + step) % size));
  }
  return victims;
}

std::size_t count_evicted(const Cluster& cluster, const Nodes& nodes) {
  return static_cast<std::size_t>(std::ranges::count_if(
      nodes, [&](NodeId node) { return cluster.checker().is_evicted(node); }));
}

// Promise 16: a node whose data link is stalled knows what it is waiting for, and since when.
void run_checking_waits(Cluster& cluster, const RingWorkload& workload, Duration length) {
  for (Duration passed = 0s; passed < length; passed += 1s) {
    cluster.run_for(1s);
    for (const Machine& machine : cluster.machines()) {
      const bool is_waiting = machine.is_running() && !cluster.checker().is_evicted(machine.id()) &&
                              workload.stall_of(machine.id()) > 12s;
      if (is_waiting && machine.network_wait_length() < 10s) {
        cluster.fail(machine.id(), "it does not report a long wait");
      }
    }
  }
}

}  // namespace

std::span<const GrayFailure> gray_failures() {
  static const std::vector<GrayFailure> all{
      {"port-tcp", 1, the_victims, bad_ports(1, Kind::tcp)},
      {"port-large", 1, the_victims, bad_ports(1, Kind::large)},
      {"port-loss-25", 1, the_victims, bad_ports(0.25)},
      {"port-loss-25-in", 1, the_victims, lossy_inbound},
      {"port-loss-25-out", 1, the_victims, lossy_outbound},
      {"port-loss-60", 1, the_victims, bad_ports(0.6)},
      {"port-loss-40-sending", 1, the_victims, lossy_port_that_sends},
      {"port-large-loss-50", 1, the_victims, both(bad_ports(0.5, Kind::large), bad_ports(0.04))},
      {"port-tcp-loss-50", 1, the_victims, bad_ports(0.5, Kind::tcp)},
      {"port-large-loss-30", 1, at_most_victims, bad_ports(0.3, Kind::large)},
      {"port-large-loss-10", 1, nobody, bad_ports(0.1, Kind::large)},
      {"port-small-mtu", 1, at_most_victims,
       both(bad_ports(1, Kind::large_udp), send_long_message)},
      {"port-tcp-and-silent", 1, the_victims,
       both(bad_ports(1, Kind::tcp), flapping_port(1, Kind::all, 50, 5s))},
      {"port-loss-40-and-silent", 1, the_victims,
       both(bad_ports(0.4), flapping_port(1, Kind::all, 50, 5s))},
      {"port-corrupts-rarely", 1, the_victims, corrupts_inbound, 4},
      {"port-corrupts-amid-loss", 1, the_victims, both(corrupting_port(0.13), bad_network(0.05))},
      {"port-corrupts-amid-corruption", 1, the_victims,
       both(corrupting_port(0.4), corrupting_network(0.005))},
      {"two-ports", 2, the_victims, tcp_and_loss, 4},
      {"port-and-power-loss", 2, the_victims, bad_port_and_power_loss, 4},
      {"port-loss-10", 1, nobody, bad_ports(0.1)},
      {"two-ports-loss-10", 2, nobody, bad_ports(0.1)},
      {"port-slow-200ms", 1, nobody, slow_port(200ms)},
      {"port-slow-700ms", 1, at_most_victims, slow_port(700ms)},
      {"port-flapping", 1, nobody, flapping_port(1)},
      {"port-flapping-loss", 1, nobody, flapping_port(0.6)},
      {"port-flapping-tcp", 1, at_most_victims, flapping_port(1, Kind::tcp)},
      {"full-port", 1, nobody, full_ports(0.25)},
      {"full-port-and-cuts", 1, nobody,
       both(full_ports(0.4), flapping_port(1, Kind::all, 100, 9s))},
      {"full-port-60", 1, nobody, full_ports(0.6)},
      {"full-port-loss-10", 1, nobody, full_port_and_tolerated_loss},
      {"full-port-unused-pair", 4, nobody, full_port_and_unused_bad_pair, 6},
      {"full-port-spares-datagrams", 1, nobody, full_ports(0.9, Kind::tcp)},
      {"full-port-file-server", 1, nobody, full_ports(0.4, Kind::all, false)},
      {"full-port-file-server-tcp", 1, nobody, full_ports(0.9, Kind::tcp, false)},
      {"pair-tcp-beside-files", 2, one_of_the_pair, beside_file_traffic(bad_pair(1, Kind::tcp))},
      {"full-ports", 2, nobody, full_ports(0.25)},
      {"full-port-loss-25", 1, the_victims, full_and_bad_port(0.25), 4},
      {"full-port-large", 1, the_victims, full_and_bad_port(1, Kind::large), 4},
      {"pair-all", 2, one_of_the_pair, bad_pair(1)},
      {"pair-tcp", 2, one_of_the_pair, bad_pair(1, Kind::tcp)},
      {"pair-large", 2, one_of_the_pair, bad_pair(1, Kind::large)},
      {"pair-udp", 2, nobody, bad_pair(1, Kind::udp)},
      {"pair-corrupts", 2, one_of_the_pair, corrupts_pair},
      {"network-corrupts-rarely", 0, nobody, corrupting_network(0.04)},
      {"network-small-mtu", 0, nobody, both(bad_network(1, {Kind::large_udp}), send_long_message)},
      {"network-large-loss-15", 0, nobody, bad_network(0.15, {Kind::large})},
      {"network-large-loss-25", 0, nobody, bad_network(0.25, {Kind::large})},
      {"network-large-loss-50", 0, nobody, bad_network(0.5, {Kind::large})},
      {"network-tcp", 0, nobody, bad_network(1, {Kind::tcp})},
      {"network-tcp-heals-unevenly", 0, nobody, uneven_recovery},
      {"network-large", 0, nobody, bad_network(1, {Kind::large})},
      {"network-udp", 0, nobody, bad_network(1, {Kind::udp})},
      {"network-loss-20", 0, nobody, bad_network(0.2)},
      {"network-loss-30", 0, nobody, bad_network(0.3)},
      {"network-loss-60", 0, nobody, bad_network(0.6)},
      {"network-loss-80", 0, nobody, bad_network(0.8)},
      {"network-1-in-16-by-ports", 0, nobody, bad_network(1, {.path_share = 1.0 / 16})},
      {"network-1-in-4-by-ports", 0, nobody, bad_network(1, {.path_share = 0.25})},
      // In a small job this often breaks one pair only, and then it is a fault of that pair.
      {"network-1-in-16-by-addresses", 0, nobody,
       bad_network(1, {.path_share = 1.0 / 16, .hashes_ports = false}), 16},
  };
  return all;
}

GrayFailureOutcome run_gray_failure(const Options& options, const GrayFailure& fault) {
  Cluster cluster(options);
  const RingWorkload workload(cluster);
  cluster.run_for(2s + cluster.random().up_to(5s));

  GrayFailureOutcome outcome;
  const Nodes victims = choose_victims(cluster, fault.victim_count);
  fault.inject(cluster, victims);
  const Instant start = cluster.now();
  cluster.observe([&](NodeId, const protocol::Event& event) {
    if (std::holds_alternative<protocol::ViewChanged>(event)) {
      outcome.last_eviction = cluster.now() - start;
    }
  });
  const std::size_t required = fault.cost == the_victims       ? victims.size()
                               : fault.cost == one_of_the_pair ? 1
                                                               : 0;
  const std::size_t allowed = fault.cost == at_most_victims ? victims.size() : required;

  run_checking_waits(cluster, workload, eviction_limit);
  outcome.faulty_remaining = required - std::min(required, count_evicted(cluster, victims));
  run_checking_waits(cluster, workload, fault_length - eviction_limit);
  cluster.network().heal_all();
  cluster.run_for(15s);
  cluster.settle();
  outcome.healthy_evicted =
      evicted_nodes(cluster).size() - std::min(allowed, count_evicted(cluster, victims));
  return outcome;
}

}  // namespace tocsin::sim
