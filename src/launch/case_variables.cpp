#include "launch/case_variables.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>
#include <sstream>

#include "base/checksum.hpp"

namespace tocsin::launch {
namespace {

// No pattern may match a name that a user would choose for a case, such as FLUX_SCHEME, JOB_CASE
// or INPUT_PATH. Keep docs/protect.md in step: a test compares the two.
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
    "LC_*", "SSH_*", "SUDO_*", "XDG_*", "DBUS_*", "KRB5CCNAME", "GPG_TTY", "MOTD_SHOWN", "DISPLAY",
    "WAYLAND_DISPLAY", "XAUTHORITY", "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID",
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

std::set<std::string> lines_of(const std::string& text) {
  std::set<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.insert(line);
  return lines;
}

}  // namespace

bool is_set_by_site(std::string_view name, std::string_view value) {
  if (std::ranges::count(index_or_name_of_job, name) > 0) return false;
  if (name == "TEMP" || name == "TMP") return value.starts_with('/');  // Or else a temperature.
  if (name == "ENVIRONMENT") return value == "BATCH";
  return std::ranges::any_of(site_patterns, [name = std::string(name)](const char* pattern) {
    return ::fnmatch(pattern, name.c_str(), 0) == 0;
  });
}

std::string list_variables(const VariableNames& left_out) {
  std::set<std::string> lines;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string_view name = text.substr(0, text.find('='));
    const std::string_view value = text.substr(std::min(name.size() + 1, text.size()));
    if (is_set_by_site(name, value) || left_out.contains(name)) continue;
    lines.insert(fmt::format("{}={:016x}\n", name, checksum(std::as_bytes(std::span(text)))));
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

VariableNames changed_variables(const std::string& at_start, const std::string& now,
                                ComparedVariables compared, const VariableNames& named) {
  VariableNames changed;
  const auto add_unmatched = [&](const std::string& list, const std::string& other, bool counts) {
    const std::set<std::string> others = lines_of(other);
    for (const std::string& line : lines_of(list)) {
      const std::string name = line.substr(0, line.find('='));
      // An earlier release may have listed a variable that no longer counts.
      if (others.contains(line) || is_set_by_site(name, "")) continue;
      if (counts || named.contains(name)) changed.insert(name);
    }
  };
  add_unmatched(at_start, now, compared != ComparedVariables::none);
  add_unmatched(now, at_start, compared == ComparedVariables::all);
  return changed;
}

}  // namespace tocsin::launch
