// The subcommands of tocsin-sim. Each adds itself to the command line.
#pragma once

#include <CLI/CLI.hpp>

namespace tocsin::sim {

void add_sweep_command(CLI::App& app);
void add_flood_commands(CLI::App& app);
void add_eviction_commands(CLI::App& app);
void add_gray_failure_command(CLI::App& app);
void add_fault_mix_command(CLI::App& app);
void add_churn_command(CLI::App& app);

}  // namespace tocsin::sim
