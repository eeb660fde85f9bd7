#include "launch/remote/launch_commands.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <filesystem>
#include <ranges>

#include "agent/children/input_spool.hpp"
#include "launch/addresses.hpp"
#include "launch/remote/shared_step.hpp"

namespace tocsin::launch {
namespace {

// These and ssh's own describe the launcher's machine or login session, so they are sent
// to the hosts only if the user names them.
constexpr auto variables_of_the_login = std::to_array<std::string_view>(
    {"XDG_RUNTIME_DIR=", "XDG_SESSION_", "DBUS_SESSION_",
     "DISPLAY=", "HOST=", "HOSTNAME=", "KRB5CCNAME=", "XAUTHORITY=", "_="});

// srun reads most of Slurm's variables as options, and each release has more. They are meant for
// the ranks, whereas srun starts one launch proxy per node. So it sees only those that begin with:
constexpr auto variables_for_srun = std::to_array<std::string_view>(
    {// Which job this is, and how to reach its controller.
     "SLURM_JOB", "SLURM_HET_", "SLURM_PACK_", "SLURM_NODELIST", "SLURM_NODE_ALIASES", "SLURM_CONF",
     "SLURM_CLUSTER", "SLURM_WORKING_CLUSTER", "SLURM_STEPMGR", "SLURM_JWT", "SLURM_SACK_",
     // What holds for all of a node.
     "SLURM_NETWORK", "SLURM_SPANK_", "SLURM_CONTAINER", "SLURM_CPU_FREQ_REQ", "SLURM_GPU_FREQ",
     "SLURM_GRES=", "SLURM_GPUS_PER_NODE=", "SLURM_MEM_PER_", "SLURM_MEM_BIND",
     "SLURM_THREADS_PER_CORE", "SLURM_PROFILE", "SLURM_ACCTG_FREQ", "SLURM_TASK_PROLOG",
     "SLURM_TASK_EPILOG", "SLURM_UMASK"});

// Where srun finds this variable, it lets its step run on when their connection breaks.
constexpr const char* keeps_step_variable = "SLURM_PTY_PORT";

constexpr Duration keepalive_interval = 15s;
constexpr Duration retransmission_timeout_max = 2min;  // Linux's.

struct Remedy {
  std::string_view symptom;
  std::string_view advice;
};
constexpr std::array remedies{
    Remedy{"Permission denied (",
           "ssh must log in without asking anything: see `ssh-copy-id` and `ssh-add`."},
    Remedy{"Host key verification failed",
           "Log in there once by hand, to check and accept its key."},
    Remedy{"connect to host", "Check that the host is up, and that its sshd can be reached."},
    Remedy{"timed out", "Check that the host is up, and that its sshd can be reached."},
    Remedy{"No such file", "Tocsin must be in the same folder on every host."},
    Remedy{"not found", "Tocsin must be in the same folder on every host."},
};

bool is_of_the_login(std::string_view name, std::string_view setting) {
  return (name.starts_with("SSH_") && is_set_by_site(name, "")) ||
         std::ranges::any_of(variables_of_the_login,
                             [&](std::string_view start) { return setting.starts_with(start); });
}

void append(std::vector<std::string>& words, Words more) {
  words.insert(words.end(), more.begin(), more.end());
}

// No quoting keeps these from every login shell: csh ends a quotation at a newline and expands `!`
// inside one, and fish reads backslashes there. So they travel as in a URL.
std::string escape_word(std::string_view word) {
  constexpr std::string_view special = "%'\\!";
  if (word == ":") return "%3a";  // srun would take it for the start of another component.
  std::string text;
  for (const char letter : word) {
    const auto code = static_cast<unsigned char>(letter);
    const bool is_plain = code >= ' ' && code <= '~' && special.find(letter) == special.npos;
    text += is_plain ? std::string(1, letter) : fmt::format("%{:02x}", code);
  }
  return text;
}

std::vector<std::string> proxy_command(const std::string& index, Words words) {
  std::vector<std::string> command{
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("tocsin"), "proxy", index};
  std::ranges::transform(words, std::back_inserter(command), escape_word);
  return command;
}

LaunchCommand directly(HostIndex host, Words words) {
  return {LaunchCommand::Kind::direct, proxy_command(std::to_string(host), words), host};
}

LaunchCommand by_ssh(const RunOptions& options, HostIndex host, const std::string& host_name,
                     Words words) {
  LaunchCommand launch{LaunchCommand::Kind::ssh, options.ssh, host};
  // A login must outlast any cut that the job does, and TCP's wait to resend after it.
  const auto keepalives =
      (options.job.outage_timeout + retransmission_timeout_max) / keepalive_interval;
  // ssh uses the first value of an option, so the user's options come before these.
  if (const std::string user = options.listed(host_name).user; !user.empty())
    append(launch.command, {{"-l", user}});
  append(launch.command,
         {{"-T", "-x", "-oBatchMode=yes", "-oConnectTimeout=5",
           fmt::format("-oServerAliveInterval={}", keepalive_interval / 1s),
           fmt::format("-oServerAliveCountMax={}", keepalives), "--", host_name, "exec"}});
  for (const std::string& word : proxy_command(std::to_string(host), words)) {
    launch.command.push_back(shell_word(word));
  }
  return launch;
}

// Otherwise it is better that srun kills a node that has lost its connection: the ranks then move
// to where they can read and print.
bool can_do_without_launcher(const RunOptions& options) {
  struct stat input {};
  ::fstat(STDIN_FILENO, &input);
  const bool is_sent_at_once =
      S_ISREG(input.st_mode)
          ? static_cast<std::uint64_t>(input.st_size) <= agent::InputSpool::short_size_max
          : S_ISCHR(input.st_mode) && ::isatty(STDIN_FILENO) == 0;
  return is_sent_at_once && !options.output_folder.empty();
}

std::vector<std::string> flags_for_nodes(const auto& nodes) {
  return {fmt::format("--nodelist={}", fmt::join(nodes, ",")),
          fmt::format("--nodes={}", nodes.size()), fmt::format("--ntasks={}", nodes.size())};
}

// For the hosts of one component of the job. `index` is as the proxy gets it.
LaunchCommand by_srun(const RunOptions& options, const std::vector<std::string>& nodes,
                      const std::string& index, Words words) {
  LaunchCommand launch{LaunchCommand::Kind::srun, {"env"}};
  for (const std::string& setting : variables_hidden_from_srun(options))
    launch.command.push_back("--unset=" + setting.substr(0, setting.find('=')));
  // These are variables because an srun that lacks the options ignores those. The first gives the
  // task all of the job's GPUs on its node, and the second lets the node outlive a rank's OOM kill.
  append(launch.command, {{"SLURM_EXTERNAL_LAUNCHER=1", "SLURM_OOM_KILL_STEP=0"}});
  if (index == shared_step_word || can_do_without_launcher(options))
    launch.command.push_back(fmt::format("{}=0", keeps_step_variable));
  launch.command.emplace_back("srun");
  append(launch.command, flags_for_nodes(nodes));
  append(launch.command,
         {{"--ntasks-per-node=1",
           // Whether a node is dead is for the job to decide.
           "--no-kill", "--kill-on-bad-exit=0", "--wait=0",
           // The one task gets all that the job has on its node, to share among the ranks.
           "--whole", "--overlap", "--cpu-bind=none",  //
           "--mpi=none", "--input=all", "--export=ALL"}});
  if (const auto group = options.het_groups.find(nodes.front()); group != options.het_groups.end())
    launch.command.push_back(fmt::format("--het-group={}", group->second));
  append(launch.command, proxy_command(index, words));
  return launch;
}

// Empty if each host can have a step of its own, which is better: nothing that happens to that
// step, or to its srun, touches another host.
std::vector<LaunchCommand> plan_shared_steps(const RunOptions& options, Words words) {
  const std::optional<SrunPorts> ports =
      options.hosts.size() > 1 ? ask_for_srun_ports() : std::nullopt;
  if (!ports || has_ports_for_sruns(*ports, options.hosts.size())) return {};
  std::map<std::uint32_t, std::map<std::string, HostIndex>> components;
  for (HostIndex host = 0; host < options.hosts.size(); ++host) {
    const std::string node = options.listed(options.hosts[host]).node;
    const std::uint32_t group = options.het_groups.contains(node) ? options.het_groups.at(node) : 0;
    if (!components[group].emplace(node, host).second) return {};  // It is listed by two names.
  }
  std::vector<LaunchCommand> commands;
  for (const auto& hosts : components | std::views::values) {
    const auto nodes = hosts | std::views::keys;
    commands.push_back(by_srun(options, {nodes.begin(), nodes.end()}, shared_step_word, words));
    commands.back().hosts_by_node = hosts;
    commands.back().host = hosts.begin()->second;
    commands.back().ports = *ports;
  }
  return commands;
}

}  // namespace

std::vector<LaunchCommand> plan_launch_commands(const RunOptions& options, Words words) {
  std::vector<LaunchCommand> commands;
  if (options.through_slurm) {
    if (auto shared = plan_shared_steps(options, words); !shared.empty()) return shared;
    for (HostIndex host = 0; host < options.hosts.size(); ++host)
      commands.push_back(plan_launch_command(options, host, options.hosts[host], words));
    return commands;
  }
  const std::vector<agent::NodeAddress> hosts = locate_nodes(options.hosts, 1, 0);
  for (HostIndex host = 0; host < hosts.size(); ++host) {
    commands.push_back(is_this_machine(hosts[host])
                           ? directly(host, words)
                           : by_ssh(options, host, options.hosts[host], words));
  }
  return commands;
}

LaunchCommand plan_launch_command(const RunOptions& options, HostIndex host,
                                  const std::string& host_name, Words words) {
  if (options.through_slurm) {
    LaunchCommand launch =
        by_srun(options, {options.listed(host_name).node}, std::to_string(host), words);
    launch.host = host;
    return launch;
  }
  return is_this_machine(locate_nodes({host_name}, 1, 0).front())
             ? directly(host, words)
             : by_ssh(options, host, host_name, words);
}

bool leave_out_failed_nodes(LaunchCommand& launch, const std::string& printed) {
  const std::size_t count = std::erase_if(launch.hosts_by_node, [&](const auto& host) {
    return printed.find("failed on node " + host.first + ':') != printed.npos;
  });
  if (count == 0 || launch.hosts_by_node.empty()) return false;
  launch.host = launch.hosts_by_node.begin()->second;
  std::ranges::copy(flags_for_nodes(launch.hosts_by_node | std::views::keys),
                    std::ranges::find(launch.command, "srun") + 1);
  return true;
}

std::vector<std::string> variables_to_send(const RunOptions& options) {
  std::vector<std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    const std::string_view name = variable.substr(0, variable.find('='));
    const bool is_wanted = !options.through_slurm && !is_of_the_login(name, variable);
    if (is_wanted || std::ranges::count(options.passed_variables, name) > 0)
      variables.emplace_back(variable);
  }
  return variables;
}

std::vector<std::string> variables_hidden_from_srun(const RunOptions& options) {
  std::vector<std::string> variables;
  for (char** entry = environ; options.through_slurm && *entry != nullptr; ++entry) {
    const auto begins_it = [&](std::string_view start) {
      return std::string_view(*entry).starts_with(start);
    };
    if ((begins_it("SLURM_") || begins_it("SRUN_")) &&
        std::ranges::none_of(variables_for_srun, begins_it))
      variables.emplace_back(*entry);
  }
  return variables;
}

std::vector<std::string> unescape_words(Words words) {
  std::vector<std::string> plain(words.begin(), words.end());
  for (std::string& word : plain) {
    for (std::size_t at = 0; (at = word.find('%', at)) != word.npos && at + 2 < word.size(); ++at) {
      unsigned char code = 0;
      std::from_chars(&word[at + 1], &word[at + 3], code, 16);
      word.replace(at, 3, 1, static_cast<char>(code));
    }
  }
  return plain;
}

void describe_all_steps(HostIndex host, const std::vector<std::string>& hosts) {
  for (const char* name : {keeps_step_variable, "SLURM_EXTERNAL_LAUNCHER", "SLURM_OOM_KILL_STEP",
                           "SLURM_NTASKS_PER_NODE", "SLURM_CPUS_PER_TASK", "SLURM_DISTRIBUTION"})
    ::unsetenv(name);
  for (const char* name : {"SLURM_NODEID", "SLURM_PROCID"})
    ::setenv(name, std::to_string(host).c_str(), 1);
  for (const char* name : {"SLURM_NNODES", "SLURM_NTASKS", "SLURM_NPROCS"})
    ::setenv(name, std::to_string(hosts.size()).c_str(), 1);
}

std::string explain_failure(LaunchCommand::Kind kind, const std::string& printed) {
  constexpr std::array names{"the launch proxy", "ssh", "srun"};
  std::string text = fmt::format("{} failed{}{}", names.at(static_cast<std::size_t>(kind)),
                                 printed.empty() ? ", and did not say why" : ":", printed);
  const auto* const remedy = std::ranges::find_if(remedies, [&](const Remedy& candidate) {
    return printed.find(candidate.symptom) != std::string::npos;
  });
  if (remedy != remedies.end()) text += fmt::format("\n  {}", remedy->advice);
  return text;
}

std::string shell_word(std::string_view word) {
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + "'";
}

}  // namespace tocsin::launch
