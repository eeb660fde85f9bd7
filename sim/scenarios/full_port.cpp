#include "sim/scenarios/full_port.hpp"

#include <algorithm>
#include <optional>

#include "sim/faults.hpp"

namespace tocsin::sim {
namespace {

constexpr Duration update_interval = 50ms;
constexpr std::uint64_t port_rate = 10 << 20;

struct FullPort {
  Cluster& cluster;
  NodeId node{};
  Overload overload;
  Instant end;
  Instant drained_at;
  std::optional<SimulatedNetwork::CutId> overflow;

  void set_rate(std::uint64_t rate) const {
    cluster.machine(node).submit(
        [rate](protocol::Node& self, Instant now) { self.set_port_rate(now, {.received = rate}); });
  }

  // Each call schedules the next, on a copy.
  void operator()() {
    if (overflow) cluster.network().heal(*std::exchange(overflow, {}));
    const Instant now = cluster.now();
    if (now >= end) return set_rate(0);
    if (cluster.checker().is_evicted(node)) {
      node = node_at((index_of(node) + 1) % cluster.options().nodes);
    }
    const auto is_sending = [&](const Machine& machine) {
      return machine.id() != node && machine.is_running() && machine.traffic_held_until() <= now;
    };
    if (!overload.obeys_holds || std::ranges::any_of(cluster.machines(), is_sending)) {
      drained_at = now + overload.drain_time;
    }
    set_rate(now <= drained_at ? port_rate : 0);
    if (now <= drained_at) {
      overflow = cluster.network().cut_one_way(all_but(cluster, {node}), {node}, overload.loss,
                                               overload.filter);
    }
    cluster.scheduler().after(update_interval, *this);
  }
};

}  // namespace

void fill_port(Cluster& cluster, NodeId node, const Overload& overload) {
  FullPort{cluster, node, overload, cluster.now() + overload.length}();
}

}  // namespace tocsin::sim
