#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "sim/cluster.hpp"
#include "sim/tool/commands.hpp"

int main(int argc, char** argv) {
  CLI::App app("Runs Tocsin's protocols on a simulated, faulty network.");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  tocsin::sim::add_sweep_command(app);
  tocsin::sim::add_flood_commands(app);
  tocsin::sim::add_eviction_commands(app);
  tocsin::sim::add_gray_failure_command(app);
  tocsin::sim::add_fault_mix_command(app);
  tocsin::sim::add_churn_command(app);
  try {
    CLI11_PARSE(app, argc, argv);
  } catch (const tocsin::sim::Violation& violation) {
    fmt::print("A promise is broken {}\nThe same command replays it.\n", violation.what());
    return 1;
  }
  return 0;
}
