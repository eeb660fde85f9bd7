#include "sim/scenarios/ring_workload.hpp"

#include <map>

namespace tocsin::sim {
namespace {

constexpr Duration step_interval = 1s;
constexpr Duration redial_after = 5s;
constexpr Duration report_after = 2s;

}  // namespace

RingWorkload::RingWorkload(Cluster& cluster, Senders senders)
    : cluster_(cluster), senders_(senders) {
  for (const NodeId node : cluster.all_nodes()) {
    links_.push_back({successor_of(node), cluster.now()});
    cluster.scheduler().after(cluster.random().up_to(step_interval), [this, node] { step(node); });
  }
}

Duration RingWorkload::stall_of(NodeId node) const {
  const DataLink& link = links_[index_of(node)];
  return link.peer == successor_of(node) ? cluster_.now() - link.last_delivery : 0s;
}

void RingWorkload::step(NodeId node) {
  Machine& machine = cluster_.machine(node);
  if (!machine.is_alive()) return;
  cluster_.scheduler().after(step_interval, [this, node] { step(node); });

  DataLink& link = links_[index_of(node)];
  const NodeId peer = successor_of(node);
  if (peer != link.peer || peer == node) link = {peer, cluster_.now()};
  if (peer == node || !machine.is_running()) return;
  publish_calls(node);
  // A link with nothing on its way waits for a hold to end, and has not stalled.
  if (cluster_.now() < machine.traffic_held_until() && stall_of(node) < report_after) {
    link.last_delivery = cluster_.now();
    return;
  }
  cluster_.network().exchange(node, peer, redial_after, [this, &link, node, peer](bool is_intact) {
    if (link.peer != peer) return;
    if (is_intact && !cluster_.network().corrupts_record(node, peer)) {
      link.last_delivery = cluster_.now();
      return;
    }
    cluster_.machine(peer).submit(
        [node, stall = stall_of(node)](protocol::Node& self, Instant now) {
          self.on_corrupt_record(now, node);
          if (stall >= report_after) self.report_stalled_link(now, node, now - stall);
        });
  });
  if (stall_of(node) < report_after || senders_ == Senders::compute) return;
  machine.submit([peer, stall = stall_of(node)](protocol::Node& self, Instant now) {
    self.report_stalled_link(now, peer, now - stall);
  });
}

// The node's rank is blocked for as long as the data of its predecessor does not arrive.
void RingWorkload::publish_calls(NodeId node) {
  std::map<NodeId, Duration> waits;
  for (const NodeId sender : cluster_.all_nodes()) {
    const DataLink& link = links_[index_of(sender)];
    const Duration wait = cluster_.now() - link.last_delivery;
    if (link.peer == node && wait >= report_after) waits[sender] = wait;
  }
  cluster_.machine(node).submit([waits](protocol::Node& self, Instant now) {
    protocol::Workload workload{.survives_evictions = true};
    for (const auto& [sender, wait] : waits) workload.awaited[sender] = now - wait;
    self.set_workload(now, workload);
  });
}

NodeId RingWorkload::successor_of(NodeId node) const {
  const protocol::Node& self = cluster_.machine(node).node();
  NodeId next = node;
  do {
    next = node_at((index_of(next) + 1) % cluster_.options().nodes);
  } while (self.is_evicted(next) && next != node);
  return next;
}

}  // namespace tocsin::sim
