// The commands that start a launch proxy on each host.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "launch/options.hpp"
#include "launch/remote/messages.hpp"

namespace tocsin::launch {

struct LaunchCommand {
  enum class Kind { direct, ssh, srun };

  Kind kind = Kind::direct;
  std::vector<std::string> command;
  HostIndex host = 0;

  // Only for an srun that starts several hosts: see shared_step.hpp.
  std::map<std::string, HostIndex> hosts_by_node;
  SrunPorts ports;
};

// `words` is the launcher's command line, which each proxy parses again. Throws Error.
[[nodiscard]] std::vector<LaunchCommand> plan_launch_commands(const RunOptions& options,
                                                              Words words);

// The same for one host, which need not be among those of `options`.
[[nodiscard]] LaunchCommand plan_launch_command(const RunOptions& options, HostIndex host,
                                                const std::string& host_name, Words words);

// srun gives up a shared step if it cannot reach one node. Returns whether what it has `printed`
// names some, and `launch` is now the command for the others.
[[nodiscard]] bool leave_out_failed_nodes(LaunchCommand& launch, const std::string& printed);

// The launcher's command line, from the form in which a proxy gets it.
[[nodiscard]] std::vector<std::string> unescape_words(Words words);

// The environment variables that ranks should inherit, but that ssh or srun would not pass on.
[[nodiscard]] std::vector<std::string> variables_to_send(const RunOptions& options);
// Slurm's own, but for the few that srun needs.
[[nodiscard]] std::vector<std::string> variables_hidden_from_srun(const RunOptions& options);

// Under Slurm each host has a step of its own, whose variables speak of one task. This makes them
// describe all the hosts, for the ranks that inherit them.
void describe_all_steps(HostIndex host, const std::vector<std::string>& hosts);

// Explains from its output why a launch command failed, and suggests a remedy.
[[nodiscard]] std::string explain_failure(LaunchCommand::Kind kind, const std::string& printed);

// Quotes `word` for a POSIX shell.
[[nodiscard]] std::string shell_word(std::string_view word);

}  // namespace tocsin::launch
