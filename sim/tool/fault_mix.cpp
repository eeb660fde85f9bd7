#include "sim/scenarios/fault_mix.hpp"

#include <fmt/format.h>

#include <memory>
#include <thread>

#include "sim/tool/cluster_options.hpp"
#include "sim/tool/commands.hpp"
#include "sim/tool/parallel.hpp"

namespace tocsin::sim {

void add_fault_mix_command(CLI::App& app) {
  struct Trials {
    Options options{.nodes = 12};
    std::uint64_t runs = 20;
    unsigned jobs = std::thread::hardware_concurrency();
  };
  const auto trials = std::make_shared<Trials>();
  CLI::App& command =
      *app.add_subcommand("mix", "Check that a job goes on through several lasting faults at once");
  add_cluster_options(command, trials->options);
  command.add_option("--runs", trials->runs, "Each has the next seed")->check(CLI::PositiveNumber);
  command.add_option("--jobs", trials->jobs, "How many threads")->check(CLI::PositiveNumber);
  command.add_flag("--trace", trials->options.trace, "Print every event");
  command.callback([trials] {
    if (trials->options.nodes < 12) throw CLI::ValidationError("--nodes must be 12 or more");
    fmt::print("seed,nodes,faults,healthy_evicted,goes_on,stopped_for_s\n");
    for_each_in_parallel(trials->runs, trials->jobs, [&](std::uint64_t run) {
      Options options = trials->options;
      options.seed += run;
      const FaultMixOutcome outcome = run_fault_mix(options);
      fmt::print("{},{},{},{},{:d},{}\n", options.seed, options.nodes, outcome.faults,
                 outcome.healthy_evicted, outcome.goes_on, outcome.stopped_for / 1s);
    });
  });
}

}  // namespace tocsin::sim
