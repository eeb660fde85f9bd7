#include "sim/scenarios/job_workload.hpp"

#include <algorithm>

#include "sim/scenarios/fault_injector.hpp"

namespace tocsin::sim {
namespace {

protocol::Recovery::Policy draw_policy(Cluster& cluster) {
  Random& random = cluster.random();
  const std::size_t hosts = cluster.options().nodes;
  return {.shape = {.host_count = hosts,
                    .spare_count = random.below(std::min<std::size_t>(hosts, 3)),
                    .rank_count = static_cast<std::uint32_t>(random.between(1, 3 * hosts))},
          .max_restarts = random.pick<Generation>({0, 2, 1000}),
          .protect = random.chance(0.6)};
}

JobHost::Timing draw_timing(Random& random) {
  return {.phase_max = random.pick<Duration>({100us, 10ms, 1s}),
          .run_max = random.pick<Duration>({1s, 10s, 30s})};
}

}  // namespace

JobWorkload::JobWorkload(Cluster& cluster, const protocol::Recovery::Policy& policy,
                         JobHost::Timing timing)
    : cluster_(cluster), checker_(cluster, policy) {
  for (const NodeId node : cluster.all_nodes()) {
    hosts_.emplace_back(cluster, checker_, node, policy, timing);
  }
  cluster.observe_newcomers(
      [=, this](NodeId node) { hosts_.emplace_back(cluster_, checker_, node, policy, timing); });
  cluster.observe(
      [this](NodeId node, const protocol::Event& event) { host(node).on_event(event); });
}

// The braces fix the order of the draws.
JobWorkload::JobWorkload(Cluster& cluster)
    : JobWorkload{cluster, draw_policy(cluster), draw_timing(cluster.random())} {}

bool JobWorkload::is_in(Generation generation, protocol::Phase phase) const {
  return std::ranges::all_of(cluster_.live_nodes(), [&](NodeId node) {
    const protocol::Recovery& recovery = hosts_[index_of(node)].recovery();
    return recovery.plan().generation == generation && recovery.phase() == phase;
  });
}

bool JobWorkload::is_finished() const {
  return std::ranges::all_of(cluster_.live_nodes(), [&](NodeId node) {
    // A real agent without a vote learns of the end from its neighbors, outside this protocol.
    const protocol::Recovery& recovery = hosts_[index_of(node)].recovery();
    return recovery.phase() == protocol::Phase::end || !recovery.is_voter(node);
  });
}

namespace {

void run_job_among_faults(std::uint64_t seed, bool trace, bool with_joins) {
  Random random(seed);
  Options options{
      .nodes = random.between(1, random.pick({4, 8, 16})), .seed = seed, .trace = trace};
  options.network = {.delay = random.pick<Duration>({20us, 5ms}),
                     .jitter = random.pick<Duration>({0us, 10ms, 195ms}),
                     .loss = random.pick({0.0, 0.1})};
  options.protocol.outage_timeout = 60s;
  if (random.chance(0.3)) options.protocol.degree_limit = 2;
  const auto duration = random.pick<Duration>({2s, 10s, 20s});

  Cluster cluster(options);
  JobWorkload job(cluster);
  FaultInjector injector(cluster, FaultInjector::FaultProfile::arbitrary, job);
  injector.start(duration);
  const auto at_random = [&](auto action) {
    cluster.scheduler().after(random.up_to(duration), action);
  };
  for (int crashes = random.pick({0, 3, 100}); crashes > 0; --crashes) {
    at_random([&] { job.any_host().crash_rank(); });
  }
  if (random.chance(0.3)) at_random([&] { job.any_host().make_unfit(); });
  if (random.chance(0.1)) at_random([&] { job.any_host().stop(); });
  for (auto joins = with_joins ? random.between(1, 12) : 0; joins > 0; --joins) {
    at_random([&] { cluster.join(random.pick<Duration>({100ms, 1s, 10s, 10s})); });
    if (random.chance(0.3))
      at_random([&] { cluster.machine(random.pick(cluster.all_nodes())).kill_agent(); });
  }
  cluster.run_for(duration);
  cluster.settle(180s, [&](const Cluster&) { return job.is_finished(); });
}

}  // namespace

void run_recoveries(std::uint64_t seed, bool trace) { run_job_among_faults(seed, trace, false); }

void run_joins(std::uint64_t seed, bool trace) { run_job_among_faults(seed, trace, true); }

}  // namespace tocsin::sim
