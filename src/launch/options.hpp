// The command line of `tocsin run`, which is also that of mpiexec and mpirun.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "agent/agent.hpp"
#include "agent/output/forwarder.hpp"
#include "launch/case_marks.hpp"
#include "launch/cores/binding.hpp"
#include "launch/flags.hpp"
#include "launch/layout.hpp"
#include "launch/recorded_input.hpp"
#include "launch/slurm.hpp"

namespace tocsin::launch {

struct RunOptions {
  // Complete except for the job id, the key, the nodes and the per-node settings.
  agent::AgentSettings job;

  std::vector<std::string> hosts;        // Empty means this machine alone.
  std::vector<ListedHost> listed_hosts;  // See Layout.
  std::string rack;                      // This host's, by --rack.
  std::uint32_t local_nodes = 1;         // On each host.
  std::optional<std::uint32_t> host_index;
  bool is_launched = false;  // A launcher has started this host, and has told it `inherited`.
  bool joins = false;        // This machine asks to be let into a job that is running.
  std::string key_path;
  std::optional<std::uint16_t> first_port;
  Duration start_timeout = 10min;
  std::string working_folder;
  std::vector<std::string> passed_variables;  // Those that -x names without a value.
  Inherited inherited;                        // Only with a checkpoint folder.
  std::string run_id;                         // Empty unless the user has named the run.
  ComparedVariables compared_variables = ComparedVariables::all;
  // Lets a requeued job succeed if its run has finished. It is off because another case would then
  // pass for done: set it only for the same submission. journal/run-identity.md.
  std::optional<bool> skips_if_finished;  // Empty unless the user has said.
  bool is_step = false;                   // Of a job script: see steps/step.hpp.
  InputComparison input_comparison;
  std::string output_folder;
  agent::OutputStyle output_style;  // Its labels are patterns: see line_labels.hpp.
  Binding binding;
  bool reports_bindings = false;
  bool ignores_input = false;
  std::optional<Duration> timeout;  // After which the job is ended.
  bool libfabric = false;
  bool is_transport_given = false;
  std::shared_ptr<Descriptor> checkpoint_folder;  // Open, once it has been checked.
  bool has_made_record = false;  // That folder had no run until this host claimed it.
  std::vector<agent::JobParameter> rank_parameters;  // See `parameters_of_ranks`.

  // For starting the other hosts.
  // The command line, with the programs of any -configfile, and with each `program_separator`.
  std::vector<std::string> words;
  bool through_slurm = false;
  // Brings each lost host back in once it answers, so that the spares last. It is off because a
  // host that is still broken costs another rollback: set it where a reboot usually cures one.
  // journal/joining.md.
  bool readmits = false;
  // Takes a run through as many allocations as it needs. It is off because the whole batch script
  // then runs again, which its other steps may not bear. journal/requeueing.md.
  bool requeues = false;
  std::vector<std::string> ssh{"ssh"};
  std::string interface;
  std::map<std::string, std::uint32_t> het_groups;  // By host, in a heterogeneous job of Slurm's.

  std::string answer;  // Text to print in place of running anything: the help or the version.

  // Whether other commands start the job's other hosts.
  [[nodiscard]] bool is_started_alone() const { return host_index || joins; }
  // Of hosts that are started one by one, only the first is sure to be given the job's input.
  [[nodiscard]] bool is_first_host() const { return !joins && host_index.value_or(0) == 0; }
  // A host that has joined later may not be listed.
  [[nodiscard]] ListedHost listed(const std::string& name) const {
    const auto host = std::ranges::find(listed_hosts, name, &ListedHost::name);
    return host != listed_hosts.end() ? *host : ListedHost{.name = name, .node = name};
  }
  // Those of --spare-nodes, or more if the blocks of ranks leave more, as after a resume on more
  // hosts.
  [[nodiscard]] std::size_t idle_node_count() const {
    const std::size_t used =
        job.block_sizes.empty() ? node_count() : std::min(job.block_sizes.size(), node_count());
    return std::max<std::size_t>(job.spare_nodes, node_count() - used);
  }
  [[nodiscard]] std::size_t node_count() const {
    return std::max<std::size_t>(hosts.size(), 1) * local_nodes;
  }
};

struct ParseContext {
  std::optional<Allocation> allocation;
  std::optional<Layout> layout;  // The launcher's, which overrides the flags' hosts and counts.
  bool needs_program = true;
  bool has_programs_of_file = false;  // Those of -configfile have been appended to the words.
  std::string_view help;              // For a command that is not `run`.
};

// `command` is how the user called us. Throws Error.
[[nodiscard]] RunOptions parse_run_options(std::string_view command, Words words,
                                           const ParseContext& context = {});

[[nodiscard]] Layout layout_of(const RunOptions& options);

[[nodiscard]] std::string version_line();

}  // namespace tocsin::launch
