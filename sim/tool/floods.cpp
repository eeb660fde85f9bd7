#include "sim/scenarios/floods.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <memory>
#include <string_view>
#include <thread>
#include <vector>

#include "sim/scenarios/stale_notices.hpp"
#include "sim/tool/cluster_options.hpp"
#include "sim/tool/commands.hpp"
#include "sim/tool/parallel.hpp"

namespace tocsin::sim {
namespace {

struct Trials {
  Options options{.nodes = 512, .ranks_per_node = 8};
  std::uint64_t runs = 20;
  unsigned jobs = std::thread::hardware_concurrency();
  std::size_t silent_nodes = 0;
  std::size_t groups = 1;
  bool is_naive = false;
  bool only_diagonal = false;
  Duration skew = 3ms;
};

std::shared_ptr<Trials> add_trial_options(CLI::App& command) {
  auto trials = std::make_shared<Trials>();
  add_cluster_options(command, trials->options);
  command.add_option("--runs", trials->runs, "Each has the next seed")->check(CLI::PositiveNumber);
  command.add_option("--jobs", trials->jobs, "How many threads")->check(CLI::PositiveNumber);
  return trials;
}

void measure(std::string_view label, const Trials& trials,
             const std::function<FloodCost(const Options&)>& experiment) {
  std::vector<FloodCost> costs(trials.runs);
  for_each_in_parallel(trials.runs, trials.jobs, [&](std::uint64_t run) {
    Options options = trials.options;
    options.seed += run;
    costs[run] = experiment(options);
  });

  const auto percentile = [&](auto FloodCost::*field, std::size_t percent) {
    std::ranges::sort(costs, {}, field);
    return costs[std::min(costs.size() * percent / 100, costs.size() - 1)].*field;
  };
  const auto time = [&](std::size_t percent) {
    return Milliseconds(percentile(&FloodCost::time_to_last, percent)).count();
  };
  fmt::print(
      "{}: ms to the last: median {:.2f}, p99 {:.2f}, worst {:.2f}; notices: median {}, most {}; "
      "medians: {} datagrams, {} resends, {} acknowledgements, {} datagrams in all\n",
      label, time(50), time(99), time(100), percentile(&FloodCost::notices, 50),
      percentile(&FloodCost::notices, 100), percentile(&FloodCost::datagrams, 50),
      percentile(&FloodCost::resends, 50), percentile(&FloodCost::acknowledgements, 50),
      percentile(&FloodCost::all_datagrams, 50));
}

void add_flood(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("flood", "Measure one rank's revoke");
  const auto trials = add_trial_options(command);
  command.add_option("--silent", trials->silent_nodes, "Nodes that have just lost power");
  command.add_option("--groups", trials->groups, "Groups revoked at once");
  command.callback([trials] {
    measure("flood", *trials, [&](const Options& options) {
      return run_flood(options, trials->silent_nodes, trials->groups);
    });
  });
}

void add_storm(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("storm", "Measure the revokes that follow a crash");
  const auto trials = add_trial_options(command);
  // A baseline, which gains nothing: 29,789,067 notices against 7,617 on 512 nodes, which is why it
  // is off. Turn it on to repeat that comparison. See journal/overlay.md.
  command.add_flag("--naive", trials->is_naive, "Give each revoker a flood of its own; slow");
  command.callback([trials] {
    const auto storm = [&](std::string_view label, Revokers revokers) {
      measure(label, *trials, [&](const Options& options) { return run_storm(options, revokers); });
    };
    storm("one revokes", Revokers::one);
    storm("all revoke", Revokers::all);
    if (trials->is_naive) storm("all revoke naively", Revokers::all_naively);
  });
}

void add_grid(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("grid", "Measure the revoke of every row and column");
  const auto trials = add_trial_options(command);
  // Another workload, with no gain to measure. It is off because a recovering program revokes at
  // every rank. Turn it on to see floods that cannot merge. See journal/many-groups.md.
  command.add_flag("--diagonal", trials->only_diagonal, "One rank of each revokes, not all");
  add_milliseconds(command, "--skew-ms", trials->skew, "From the first call to the last");
  command.callback([trials] {
    measure("grid", *trials, [&](const Options& options) {
      return run_grid(options, trials->only_diagonal, trials->skew);
    });
  });
}

void add_shrink(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("shrink", "Measure the shrink that follows a crash");
  const auto trials = add_trial_options(command);
  command.callback([trials] { measure("shrink", *trials, run_shrink); });
}

void add_stale(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("stale", "Reuse ids under late and replayed notices");
  const auto cycles = std::make_shared<std::size_t>(100'000);
  const auto seed = std::make_shared<std::uint64_t>(1);
  command.add_option("--cycles", *cycles, "Groups to create and free");
  command.add_option("--seed", *seed);
  command.callback([cycles, seed] {
    const StaleNoticeReport report = run_stale_notices(*seed, *cycles);
    fmt::print(
        "no wrong or lost revoke; an id was used {} times; {} revokes overtook a creation, {} "
        "followed a free; {} datagrams came late or again\nmost records on a node, by tenth: {}\n",
        report.highest_epoch, report.early_revokes, report.late_revokes, report.datagrams_repeated,
        fmt::join(report.records_held, " "));
  });
}

}  // namespace

void add_flood_commands(CLI::App& app) {
  add_flood(app);
  add_storm(app);
  add_grid(app);
  add_shrink(app);
  add_stale(app);
}

}  // namespace tocsin::sim
