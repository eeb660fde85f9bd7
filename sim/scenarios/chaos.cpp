#include "sim/scenarios/chaos.hpp"

#include <fmt/format.h>

#include "sim/cluster.hpp"
#include "sim/scenarios/agent_workload.hpp"
#include "sim/scenarios/attacker.hpp"
#include "sim/scenarios/fault_injector.hpp"
#include "sim/scenarios/group_workload.hpp"

namespace tocsin::sim {
namespace {

using FaultProfile = FaultInjector::FaultProfile;

// The baseline network stays within the loss and delay that docs/promises.md tolerates.
Options draw_options(Random& random) {
  Options options{.nodes = random.between(1, random.pick({4, 10, 10, 24, 48})),
                  .ranks_per_node = random.between(1, 3)};
  options.network = {.delay = random.pick<Duration>({20us, 500us, 5ms}),
                     .jitter = random.pick<Duration>({0us, 500us, 10ms, 195ms}),
                     .loss = random.pick({0.0, 0.0, 0.01, 0.1}),
                     .duplication = random.pick({0.0, 0.1})};
  options.protocol.outage_timeout = 60s;
  options.channel_delay = random.pick<Duration>({0ms, 1ms, 100ms});
  return options;
}

}  // namespace

void run_chaos(std::uint64_t seed, bool trace) {
  Random random(seed);
  Options options = draw_options(random);
  options.seed = seed;
  options.trace = trace;
  const FaultProfile profile = random.pick({FaultProfile::harmless, FaultProfile::targeted,
                                            FaultProfile::arbitrary, FaultProfile::arbitrary});
  // With so few witnesses a healthy node may be evicted, which only this profile allows.
  if (profile == FaultProfile::arbitrary && random.chance(0.3)) options.protocol.degree_limit = 4;
  const Duration duration = random.pick<Duration>({2s, 10s, 40s});
  if (trace) {
    fmt::print(
        "{} nodes of {} ranks, fault profile {}, loss {}, jitter {} ms, degree limit {}, {} s\n",
        options.nodes, options.ranks_per_node, static_cast<int>(profile), options.network.loss,
        options.network.jitter / 1ms, options.protocol.degree_limit.value_or(0), duration / 1s);
  }

  Cluster cluster(options);
  GroupWorkload groups(cluster, {.think_max = random.pick<Duration>({100us, 5ms, 300ms}),
                                 .allocators_max = random.pick<std::size_t>({1, 3})});
  AgentWorkload agents(cluster);
  JobWorkload job(cluster);
  FaultInjector injector(cluster, profile, job);
  if (random.chance(0.3)) start_attacker(cluster, 0.02, 2s);
  injector.start(duration);

  const int actions = random.pick({30, 300});
  for (int action = 0; action < actions; ++action) {
    cluster.scheduler().after(random.up_to(duration), [&] {
      groups.start_group();
      if (random.chance(0.3)) agents.send_message();
      if (random.chance(0.1)) agents.announce();
    });
  }
  cluster.run_for(duration);
  cluster.settle(180s, [&](const Cluster&) {
    return groups.is_finished() && agents.is_finished() && job.is_finished();
  });
}

}  // namespace tocsin::sim
