#include "launch/case_variables.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <ranges>
#include <span>
#include <sstream>

#include "base/checksum.hpp"
#include "launch/module_variables.hpp"

namespace tocsin::launch {
namespace {

// No pattern may match a name that a user would choose for a case, such as FLUX_SCHEME, JOB_CASE
// or INPUT_PATH. Keep docs/reference.md in step: a test compares the two.
// clang-format off
constexpr auto site_patterns = std::to_array<const char*>({
    // Schedulers and launchers
    "SLURM*", "SALLOC_*", "SBATCH_*", "SRUN_*", "PBS_*", "LSB_*", "LSF_*", "SGE_*", "COBALT_*",
    "FLUX_JOB_*", "FLUX_TASK_*", "FLUX_URI", "JOB_ID", "JOB_SCRIPT", "NHOSTS", "NSLOTS",
    "PE_HOSTFILE", "PMI_*", "PMIX_*", "OMPI_MCA_plm_*", "PRTE_MCA_plm_*", "HYDRA_*",
    "I_MPI_HYDRA_*", "SLINGSHOT_*", "*_VISIBLE_DEVICES", "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK",
    "TOCSIN_*",
    // The machine and the login
    "HOST", "HOSTNAME", "HOSTTYPE", "TMPDIR", "HOME", "USER", "LOGNAME", "MAIL", "LANG", "LANGUAGE",
    "LC_*", "SUDO_*", "XDG_*", "DBUS_*", "KRB5CCNAME", "GPG_TTY", "MOTD_SHOWN", "DISPLAY",
    "WAYLAND_DISPLAY", "XAUTHORITY", "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID",
    // ssh and its gateways. Not their prefix: to an ocean model, SSH is the sea surface height.
    "SSH_AGENT_LAUNCHER", "SSH_AGENT_PID", "SSH_ASKPASS*", "SSH_AUTH_*", "SSH_CLIENT",
    "SSH_CONNECTION", "SSH_ORIGINAL_COMMAND", "SSH_SESSION_*", "SSH_TELEPORT_*", "SSH_TTY",
    "SSH_TUNNEL", "SSH_USER_AUTH",
    // The shell and the terminal
    "_*", "BASH_*", "SHELL", "SHLVL", "PWD", "OLDPWD", "PS1", "PROMPT_COMMAND", "HISTCONTROL",
    "HISTFILE", "HISTSIZE", "EDITOR", "PAGER", "LESSOPEN", "LESSCLOSE", "LS_COLORS", "TERM",
    "TERM_PROGRAM*", "TERM_SESSION_ID", "TERMCAP", "TERMINFO", "COLORTERM", "TMUX*", "STY",
    "WINDOWID", "GNOME_TERMINAL_*", "VSCODE_*",
    // Where software is found
    "PATH", "CPATH", "FPATH", "CLASSPATH", "INFOPATH", "MANPATH", "NLSPATH", "PYTHONPATH",
    "ACLOCAL_PATH", "LD_RUN_PATH", "*LIBRARY_PATH", "*INCLUDE_PATH", "*PLUGIN_PATH", "*PREFIX_PATH",
    "*PKG_CONFIG_PATH", "*PROVIDER_PATH", "LOADEDMODULES", "MODULEPATH", "MODULES_*", "LMOD_*"});
// clang-format on

// These match a scheduler's pattern, but their values are the user's choice.
constexpr auto index_or_name_of_job = std::to_array<std::string_view>(
    {"LSB_JOBINDEX", "LSB_JOBNAME", "PBS_ARRAYID", "PBS_ARRAY_INDEX", "PBS_JOBNAME", "SGE_TASK_ID",
     "SLURM_ARRAY_TASK_ID", "SLURM_JOB_NAME"});

// Sites' prologs export a path for each job under a name of their own, such as
// JOBSCRATCH=/local/31337. This returns "/local/%j" for that, in job 31337.
std::string without_job_id(std::string value) {
  if (!value.starts_with('/')) return value;
  for (const char* name : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"}) {
    const char* found = std::getenv(name);
    const std::string_view id = found != nullptr ? found : "";
    for (std::size_t at = 0; !id.empty() && (at = value.find(id, at + 1)) != value.npos;) {
      const auto is_digit = [&](std::size_t index) {
        return value[index] >= '0' && value[index] <= '9';
      };
      if (!is_digit(at - 1) && !is_digit(at + id.size())) value.replace(at, id.size(), "%j");
    }
  }
  return value;
}

// Loading a module, a Spack package or a Python environment changes at least one of these.
std::string describe_loaded_software() {
  std::string text;
  for (const char* name :
       {"LOADEDMODULES", "SPACK_LOADED_HASHES", "CONDA_PREFIX", "PATH", "LD_LIBRARY_PATH"}) {
    const char* value = std::getenv(name);
    text += without_job_id(value != nullptr ? value : "") + '\n';
  }
  return text;
}

// The name of the line that stands for `describe_loaded_software`. No variable has a blank in its.
constexpr std::string_view software_line = "loaded software";

// A line of a list is NAME=EXACT GENERAL. These are checksums of NAME=VALUE, and of the same
// `without_job_id`. Either may match, since /opt/gcc/12 has the id of job 12 only by chance.
struct ListedValue {
  std::string exact;
  std::string general;

  [[nodiscard]] bool matches(const ListedValue& other) const {
    return exact == other.exact || general == other.general;
  }
};

std::string line_for(std::string_view name, const std::string& value) {
  const auto checksum_with = [&](const std::string& text) {
    const std::string setting = fmt::format("{}={}", name, text);
    return checksum(std::as_bytes(std::span(setting)));
  };
  return fmt::format("{}={:016x} {:016x}\n", name, checksum_with(value),
                     checksum_with(without_job_id(value)));
}

std::map<std::string, ListedValue> parse_list(const std::string& text) {
  std::map<std::string, ListedValue> values;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    const std::size_t equals = line.find('=');
    ListedValue& value = values[line.substr(0, equals)];
    std::istringstream(line.substr(equals + 1)) >> value.exact >> value.general;
  }
  return values;
}

}  // namespace

bool is_set_by_site(std::string_view name, std::string_view value) {
  if (std::ranges::count(index_or_name_of_job, name) > 0) return false;
  if (name == "TEMP" || name == "TMP") return value.starts_with('/');  // Or else a temperature.
  if (name == "LS_JOBPID" || name == "LS_SUBCWD" || name == "LS_EXEC_T") return true;  // LSF
  if (name == "RESTARTED" || name == "QUEUE" || name == "NQUEUES")
    return std::getenv("SGE_ROOT") != nullptr;
  if (name == "ENVIRONMENT") return value == "BATCH";
  return std::ranges::any_of(site_patterns, [name = std::string(name)](const char* pattern) {
    return ::fnmatch(pattern, name.c_str(), 0) == 0;
  });
}

VariableNames names_of_task_indexes() {
  VariableNames names(index_or_name_of_job.begin(), index_or_name_of_job.end());
  std::erase_if(names, [](const std::string& name) { return name.ends_with("NAME"); });
  return names;
}

std::string list_variables(const VariableNames& left_out) {
  std::set<std::string> lines{line_for(software_line, describe_loaded_software())};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string_view name = text.substr(0, text.find('='));
    const std::string value(text.substr(std::min(name.size() + 1, text.size())));
    if (!is_set_by_site(name, value) && !left_out.contains(name))
      lines.insert(line_for(name, value));
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

ChangedVariables compare_variables(const std::string& at_start, const std::string& now,
                                   ComparedVariables compared, const VariableNames& named) {
  const std::map<std::string, ListedValue> old_values = parse_list(at_start);
  const std::map<std::string, ListedValue> new_values = parse_list(now);
  VariableNames changed;
  for (const auto* values : {&old_values, &new_values}) {
    for (const std::string& name : *values | std::views::keys) {
      const bool is_same = old_values.contains(name) && new_values.contains(name) &&
                           old_values.at(name).matches(new_values.at(name));
      // An earlier release may have listed a variable that no longer counts.
      if (!is_same && !is_set_by_site(name, "")) changed.insert(name);
    }
  }
  const bool has_other_software = changed.erase(std::string(software_line)) > 0;
  // Release 0.2.0 listed only some variables, so one that its list lacks need not be new.
  const bool is_list_whole = old_values.contains(std::string(software_line));
  ChangedVariables result;
  for (const std::string& name : changed) {
    const bool is_allowed =
        compared == ComparedVariables::none ||
        (compared == ComparedVariables::old && has_other_software && !old_values.contains(name) &&
         (!is_list_whole || is_set_by_loaded_software(name)));
    (is_allowed && !named.contains(name) ? result.allowed : result.refused).insert(name);
  }
  return result;
}

}  // namespace tocsin::launch
