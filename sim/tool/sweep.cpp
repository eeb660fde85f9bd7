#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>
#include <memory>
#include <string>
#include <thread>

#include "sim/checkpoints/rounds.hpp"
#include "sim/checkpoints/scenario.hpp"
#include "sim/cluster.hpp"
#include "sim/scenarios/chaos.hpp"
#include "sim/scenarios/floods.hpp"
#include "sim/scenarios/job_workload.hpp"
#include "sim/scenarios/racks.hpp"
#include "sim/tool/commands.hpp"
#include "sim/tool/parallel.hpp"

namespace tocsin::sim {
namespace {

using SweepScenario = void (*)(std::uint64_t seed, bool trace);

std::map<std::string, SweepScenario> scenarios() {
  return {{"chaos", run_chaos},
          {"checkpoints", run_checkpoints},
          {"forwarders", run_dying_forwarders},
          {"joins", run_joins},
          {"notices", run_notices},
          {"named-racks", run_named_racks},
          {"lost-majority", run_lost_majority},
          {"racks", run_racks},
          {"recoveries", run_recoveries},
          {"rounds", run_rounds}};
}

struct Sweep {
  std::string scenario = "chaos";
  std::uint64_t first = 1;
  std::uint64_t seeds = 1;
  unsigned jobs = std::thread::hardware_concurrency();
  bool trace = false;
};

// Ready in advance, so that it can be printed even after a failed assertion.
thread_local std::array<char, 128> replay_hint{};

void print_replay_hint(int) {
  [[maybe_unused]] const auto written =
      ::write(STDERR_FILENO, replay_hint.data(), std::strlen(replay_hint.data()));
}

void run(const Sweep& sweep) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  struct sigaction action {};
  action.sa_handler = print_replay_hint;
  action.sa_flags = SA_RESETHAND;
  for (const int signal : {SIGABRT, SIGSEGV}) ::sigaction(signal, &action, nullptr);

  const SweepScenario scenario = scenarios().at(sweep.scenario);
  std::atomic<std::uint64_t> failures = 0;
  for_each_in_parallel(sweep.seeds, sweep.trace ? 1 : sweep.jobs, [&](std::uint64_t index) {
    const std::uint64_t seed = sweep.first + index;
    *fmt::format_to(replay_hint.data(), "Replay with: tocsin-sim sweep {} --first {} --trace\n",
                    sweep.scenario, seed) = '\0';
    try {
      scenario(seed, sweep.trace);
    } catch (const Violation& violation) {
      ++failures;
      fmt::print("A promise is broken {}\n{}\n", violation.what(), replay_hint.data());
    }
  });
  fmt::print("{}: {} of {} seeds failed\n", sweep.scenario, failures.load(), sweep.seeds);
  if (failures > 0) throw CLI::RuntimeError(1);
}

}  // namespace

void add_sweep_command(CLI::App& app) {
  const auto sweep = std::make_shared<Sweep>();
  CLI::App& command = *app.add_subcommand("sweep", "Check the promises under many seeds");
  command.add_option("scenario", sweep->scenario)->check(CLI::IsMember(scenarios()));
  command.add_option("--first", sweep->first, "The first seed");
  command.add_option("--seeds", sweep->seeds, "How many seeds");
  command.add_option("--jobs", sweep->jobs, "How many threads")->check(CLI::PositiveNumber);
  command.add_flag("--trace", sweep->trace, "Print every fault and event");
  command.callback([sweep] { run(*sweep); });
}

}  // namespace tocsin::sim
