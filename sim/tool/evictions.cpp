#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "sim/faults.hpp"
#include "sim/tool/cluster_options.hpp"
#include "sim/tool/commands.hpp"
#include "sim/tool/parallel.hpp"

namespace tocsin::sim {
namespace {

using Seconds = std::chrono::duration<double>;
using NodeFault = std::function<void(Cluster&, const Nodes& victims)>;

NodeFault to_each(std::function<void(Machine&)> inject_fault) {
  return [inject_fault = std::move(inject_fault)](Cluster& cluster, const Nodes& victims) {
    for (const NodeId node : victims) inject_fault(cluster.machine(node));
  };
}

std::map<std::string, NodeFault> faults() {
  const auto leave = [](protocol::Node& node, Instant) { node.leave(); };
  return {
      {"power-off", to_each(&Machine::power_off)},
      {"crash", to_each(&Machine::crash)},
      {"kill-agent", to_each([](Machine& machine) { machine.kill_agent(); })},
      {"freeze", to_each(&Machine::pause)},
      {"leave", to_each([leave](Machine& machine) { machine.submit(leave); })},
      {"cut", [](Cluster& job, const Nodes& nodes) { job.network().cut_off(nodes); }},
      {"lossy", [](Cluster& job, const Nodes& nodes) { job.network().cut_off(nodes, 0.8); }},
      {"deaf", [](Cluster& job,
                  const Nodes& nodes) { job.network().cut_one_way(all_but(job, nodes), nodes); }},
      {"mute", [](Cluster& job,
                  const Nodes& nodes) { job.network().cut_one_way(nodes, all_but(job, nodes)); }},
  };
}

struct EvictionTrials {
  Options options{.nodes = 512};
  std::string fault = "power-off";
  std::size_t victims = 1;
  bool with_witnesses = false;
  std::uint64_t runs = 20;
  unsigned jobs = std::thread::hardware_concurrency();
};

struct TrialResult {
  double seconds = 0;
  std::size_t views = 0;
  std::size_t healthy_evicted = 0;
};

TrialResult run_eviction(const Options& options, const NodeFault& fault,
                         const EvictionTrials& trials) {
  Cluster cluster(options);
  // Long enough, if that matters, for the paths that only the start has used to go cold.
  cluster.run_for((options.tunnels.cold_delay > 0s ? 40s : 2s) + cluster.random().up_to(1s));
  Nodes victims = draw_victims(cluster, trials.victims);
  if (trials.with_witnesses) victims = with_witnesses(cluster, victims);
  const Instant start = cluster.now();
  fault(cluster, victims);
  if (!run_until_evicted(cluster, victims, 2min))
    cluster.fail(victims[0], "the victims are not evicted");
  return {.seconds = Seconds(cluster.now() - start).count(),
          .views = cluster.checker().views().size(),
          .healthy_evicted = evicted_nodes(cluster).size() - victims.size()};
}

void measure(const EvictionTrials& trials) {
  std::vector<TrialResult> outcomes(trials.runs);
  for_each_in_parallel(trials.runs, trials.jobs, [&](std::uint64_t run) {
    Options options = trials.options;
    options.seed += run;
    outcomes[run] = run_eviction(options, faults().at(trials.fault), trials);
  });
  const auto percentile = [&](auto TrialResult::*field, std::size_t percent) {
    std::ranges::sort(outcomes, {}, field);
    return outcomes[std::min(outcomes.size() * percent / 100, outcomes.size() - 1)].*field;
  };
  fmt::print(
      "{} {} of {}: seconds to the last survivor: median {:.3f}, p99 {:.3f}, worst {:.3f}; "
      "at most {} views and {} healthy nodes evicted\n",
      trials.fault, trials.victims, trials.options.nodes, percentile(&TrialResult::seconds, 50),
      percentile(&TrialResult::seconds, 99), percentile(&TrialResult::seconds, 100),
      percentile(&TrialResult::views, 100), percentile(&TrialResult::healthy_evicted, 100));
}

void add_evict(CLI::App& app) {
  const auto trials = std::make_shared<EvictionTrials>();
  CLI::App& command = *app.add_subcommand("evict", "Time the eviction of faulty nodes");
  command.add_option("fault", trials->fault)->check(CLI::IsMember(faults()));
  add_cluster_options(command, trials->options);
  command.add_option("--victims", trials->victims, "At most half of the nodes");
  // The detector's worst case, with no gain to measure. It is off because real faults do not follow
  // the random overlay. Turn it on after changing who witnesses whom. See journal/detector.md.
  command.add_flag("--with-witnesses", trials->with_witnesses, "Their overlay neighbors fail too");
  command.add_option("--runs", trials->runs, "Each has the next seed")->check(CLI::PositiveNumber);
  command.add_option("--jobs", trials->jobs, "How many threads")->check(CLI::PositiveNumber);
  command.callback([trials] {
    if (trials->victims == 0 || 2 * trials->victims > trials->options.nodes) {
      throw CLI::ValidationError("--victims", "must be from 1 to half of the nodes");
    }
    measure(*trials);
  });
}

struct Endurance {
  Options options{.nodes = 512};
  int minutes = 60;
  bool has_pauses = false;
};

void endure(const Endurance& run) {
  Cluster cluster(run.options);
  std::uint64_t suspicions = 0;
  cluster.observe([&](NodeId node, const protocol::Event& event) {
    if (std::holds_alternative<protocol::ViewChanged>(event) ||
        std::holds_alternative<protocol::MustExit>(event)) {
      cluster.fail(node, "a healthy node is evicted or exits");
    }
    const auto* change = std::get_if<protocol::SuspicionChanged>(&event);
    if (change != nullptr && change->suspected) ++suspicions;
  });
  for (int minute = 1; minute <= run.minutes; ++minute) {
    const Instant end = cluster.now() + 1min;
    if (run.has_pauses) {
      cluster.run_for(cluster.random().up_to(57s));
      pause_for(cluster, {cluster.random().pick(cluster.all_nodes())}, 3s);
    }
    cluster.run_for(end - cluster.now());
    if (minute % 60 != 0 && minute != run.minutes) continue;
    const double node_seconds = 60.0 * minute * static_cast<double>(run.options.nodes);
    const auto rate = [&](std::uint64_t protocol::Counters::*counter) {
      return static_cast<double>(cluster.total(counter)) / node_seconds;
    };
    fmt::print(
        "{} minutes: no eviction, {} suspicions; each node sends {:.1f} datagrams and {:.0f} bytes "
        "a second\n",
        minute, suspicions, rate(&protocol::Counters::datagrams_sent),
        rate(&protocol::Counters::bytes_sent));
    std::fflush(stdout);
  }
}

void add_endure(CLI::App& app) {
  const auto run = std::make_shared<Endurance>();
  CLI::App& command = *app.add_subcommand("endure", "Check that a long run evicts no healthy node");
  add_cluster_options(command, run->options);
  command.add_option("--minutes", run->minutes, "Of simulated time");
  // Shows that tolerated pauses evict nobody, with no gain to measure. It is off so that the plain
  // run counts only what the network causes. Turn it on after changing a timer. See
  // journal/detector.md.
  command.add_flag("--pauses", run->has_pauses, "Pause some node for 3 s in every minute");
  command.callback([run] { endure(*run); });
}

}  // namespace

void add_eviction_commands(CLI::App& app) {
  add_evict(app);
  add_endure(app);
}

}  // namespace tocsin::sim
