#include "sim/scenarios/stale_notices.hpp"

#include <algorithm>

#include "sim/cluster.hpp"
#include "sim/scenarios/attacker.hpp"
#include "sim/scenarios/group_workload.hpp"

namespace tocsin::sim {

StaleNoticeReport run_stale_notices(std::uint64_t seed, std::size_t cycles) {
  Cluster cluster({.nodes = 12,
                   .ranks_per_node = 2,
                   .seed = seed,
                   .network = {.loss = 0.02, .duplication = 0.02, .straggling = 0.02},
                   .channel_delay = 1ms});
  GroupWorkload groups(cluster, {.agreeing = 0.1});
  start_attacker(cluster, 0.05, 1s);

  StaleNoticeReport report{.records_held = std::vector<std::size_t>(10)};
  for (std::size_t cycle = 0; cycle < cycles; ++cycle) {
    groups.start_group();
    cluster.run_for(5ms);
    std::size_t& most = report.records_held[cycle * 10 / cycles];
    for (const Machine& machine : cluster.machines()) {
      most = std::max(most, machine.node().records_held());
    }
  }
  cluster.settle(60s, [&](const Cluster&) { return groups.is_finished(); });
  if (!cluster.checker().views().empty()) cluster.fail(NodeId{}, "a node was evicted");

  report.highest_epoch = groups.highest_epoch();
  report.early_revokes = groups.early_revokes();
  report.late_revokes = groups.late_revokes();
  report.datagrams_repeated = cluster.total(&protocol::Counters::datagrams_repeated);
  return report;
}

}  // namespace tocsin::sim
