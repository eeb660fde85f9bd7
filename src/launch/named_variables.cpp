#include "launch/named_variables.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "agent/code/pinned_files.hpp"
#include "base/checksum.hpp"
#include "base/script_name.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t scanned_max = 256 << 20;
constexpr std::size_t paths_tried_max = 4096;

bool is_in_name(char letter) {
  return std::isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '_';
}

bool is_in_path(char letter) {
  return is_in_name(letter) || std::string_view("./+-").find(letter) != std::string_view::npos;
}

// Of a scheduler's variables, these are the user's to choose.
bool is_index_or_name_of_job(std::string_view name) {
  constexpr auto names = std::to_array<std::string_view>(
      {"LSB_JOBINDEX", "LSB_JOBNAME", "PBS_ARRAYID", "PBS_ARRAY_INDEX", "PBS_JOBNAME",
       "SGE_TASK_ID", "SLURM_ARRAY_TASK_ID", "SLURM_JOB_NAME"});
  return std::ranges::count(names, name) > 0;
}

// These say where software is, and `module load` changes them. INPUT_PATH is not one.
bool is_search_path(std::string_view name) {
  constexpr auto names =
      std::to_array<std::string_view>({"CLASSPATH", "CPATH", "FPATH", "INFOPATH", "MANPATH",
                                       "MODULEPATH", "NLSPATH", "PATH", "PYTHONPATH"});
  constexpr auto suffixes =
      std::to_array<std::string_view>({"LIBRARY_PATH", "INCLUDE_PATH", "PLUGIN_PATH", "PREFIX_PATH",
                                       "PKG_CONFIG_PATH", "PROVIDER_PATH", "LD_RUN_PATH"});
  return std::ranges::count(names, name) > 0 ||
         std::ranges::any_of(suffixes, [&](std::string_view each) { return name.ends_with(each); });
}

// Schedulers, shells and libraries set these. They count only if -x names them. No entry may be one
// that a user would choose for a case, such as FLUX_SCHEME, JOB_CASE or a temperature in TEMP.
bool describes_the_run(std::string_view name, std::string_view value) {
  if (is_index_or_name_of_job(name)) return false;
  if (name == "TEMP" || name == "TMP") return value.starts_with('/');
  if (name == "ENVIRONMENT") return value == "BATCH";
  constexpr auto prefixes = std::to_array<std::string_view>(
      {"_",          "BASH_", "COBALT_", "CUDA_",   "FI_CXI_", "FI_PROVIDER", "FLUX_JOB_",
       "FLUX_TASK_", "LD_",   "LSB_",    "LSF_",    "OMP_",    "OMPI_",       "PBS_",
       "PMI_",       "PMIX_", "ROCR_",   "SALLOC_", "SBATCH_", "SGE_",        "SLURM",
       "SRUN_",      "SSH_",  "TERM_",   "TMUX",    "TOCSIN_", "UCX_",        "XDG_"});
  constexpr auto names =
      std::to_array<std::string_view>({"COLORTERM", "EDITOR",  "FLUX_URI",   "GPU_DEVICE_ORDINAL",
                                       "HOME",      "JOB_ID",  "JOB_SCRIPT", "KRB5CCNAME",
                                       "LANG",      "LC_ALL",  "LC_CTYPE",   "LC_NUMERIC",
                                       "LC_TIME",   "LOGNAME", "MAIL",       "NSLOTS",
                                       "OLDPWD",    "PWD",     "SHELL",      "SHLVL",
                                       "STY",       "TERM",    "TERMCAP",    "TERMINFO",
                                       "USER",      "WINDOWID"});
  return std::ranges::count(names, name) > 0 ||
         std::ranges::any_of(prefixes,
                             [&](std::string_view each) { return name.starts_with(each); });
}

// A shell or an interpreter of the system's names many variables, none of which makes a case.
bool is_users_program(const fs::path& path) {
  std::error_code error;
  const fs::path real = fs::canonical(path, error);
  if (error || !fs::is_regular_file(real, error)) return false;
  if (real.parent_path() == "/bin" || real.parent_path() == "/usr/bin") return false;
  return ::access(real.c_str(), X_OK) == 0 || is_name_of_script(real.native());
}

std::string read_start_of(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  std::string text(error ? 0 : std::min<std::uintmax_t>(size, scanned_max), '\0');
  std::ifstream(path, std::ios::binary).read(text.data(), std::ssize(text));
  return text;
}

void for_each_word(std::string_view text, bool (*belongs)(char), const auto& visit) {
  for (const auto* next = text.begin(); next != text.end();) {
    const auto* const first = std::find_if(next, text.end(), belongs);
    next = std::find_if_not(first, text.end(), belongs);
    if (first != next) visit(std::string_view(first, next));
  }
}

bool has(std::string_view text, std::string_view part) {
  return ::memmem(text.data(), text.size(), part.data(), part.size()) != nullptr;
}

// Fortran's literals have no terminator, so in such a binary a name may run into its neighbours.
bool reads_variables_in_fortran(std::string_view binary) {
  constexpr auto functions = std::to_array<std::string_view>(
      {"get_environment_variable", "_gfortran_getenv", "for_getenv", "GetEnvVariable"});
  return std::ranges::any_of(functions, [&](std::string_view name) { return has(binary, name); });
}

// Any large binary has these letters somewhere.
bool is_set_by_modules(std::string_view name) {
  constexpr auto names =
      std::to_array<std::string_view>({"AR", "AS", "CC", "FC", "LD", "NM", "TZ"});
  return name.size() == 2 && std::ranges::count(names, name) > 0;
}

// A compiler may build a std::string in place, and leave out its literal. The first 16 bytes are
// then a vector's constant, or the first 8 the operand of a movabs.
bool has_inlined(std::string_view binary, std::string_view name) {
  if (name.size() >= 16 && has(binary, name.substr(0, 16))) return true;
  if (name.size() < 8) return false;
  const std::string_view piece = name.substr(0, 8);
  for (auto at = binary.find(piece, 2); at != binary.npos; at = binary.find(piece, at + 1)) {
    if ((binary[at - 2] & 0xfe) == 0x48 && (binary[at - 1] & 0xf8) == 0xb8) return true;
  }
  return false;
}

class Search {
 public:
  Search(VariableNames wanted, fs::path folder)
      : wanted_(std::move(wanted)), folder_(std::move(folder)) {}

  // A word of the command line may itself be a script.
  void add_word(const std::string& word) {
    if (is_users_program(folder_ / word)) {
      add_program(folder_ / word);
    } else if (const auto found = agent::search_path(word)) {
      add_program(*found);
    }
    add_script(word, folder_);
  }

  void add_code(const fs::path& path) {
    std::error_code ignored;
    if (!programs_.insert(fs::canonical(path, ignored)).second) return;
    const std::string text = read_start_of(path);
    if (is_installed_module(path.native())) return add_module(text);
    text.starts_with('\x7f') ? add_binary(text) : add_script(text, path.parent_path());
  }

  [[nodiscard]] const std::set<std::string>& found() const { return found_; }

 private:
  void add_program(const fs::path& path) {
    if (is_users_program(path)) add_code(path);
  }

  // Its comments and constants may be named anything.
  void add_module(std::string_view text) {
    for (const std::string& name : wanted_) {
      if (has(text, '"' + name + '"') || has(text, '\'' + name + '\'')) found_.insert(name);
    }
  }

  void add_script(std::string_view text, const fs::path& own_folder) {
    for_each_word(text, is_in_name, [&](std::string_view word) { add_name(word); });
    std::set<std::string_view> words;
    for_each_word(text, is_in_path, [&](std::string_view word) {
      if (paths_tried_ >= paths_tried_max || !words.insert(word).second) return;
      ++paths_tried_;
      for (const fs::path& path : readings_of(word, own_folder)) add_program(path);
    });
  }

  // The paths that a word may stand for. The words of "$HOME/model" and "$(dirname $0)/model" are
  // "HOME/model" and "/model".
  [[nodiscard]] std::vector<fs::path> readings_of(std::string_view word,
                                                  const fs::path& own_folder) const {
    std::vector<fs::path> paths{folder_ / word, own_folder / fs::path(word).relative_path()};
    const std::string name(word.substr(0, word.find('/')));
    if (const char* value = std::getenv(name.c_str()); value != nullptr && *value != '\0')
      paths.push_back(folder_ / (value + std::string(word.substr(name.size()))));
    return paths;
  }

  // A short name turns up by chance. That costs a refusal, where missing NX would cost the answer.
  void add_binary(std::string_view text) {
    for_each_word(text, is_in_name, [&](std::string_view word) {
      if (!is_set_by_modules(word)) add_name(word);
    });
    const bool is_fortran = reads_variables_in_fortran(text);
    for (const std::string& name : wanted_) {
      if (is_set_by_modules(name)) continue;
      if ((is_fortran && has(text, name)) || has_inlined(text, name)) found_.insert(name);
    }
  }

  void add_name(std::string_view word) {
    if (wanted_.contains(word)) found_.emplace(word);
  }

  VariableNames wanted_;
  fs::path folder_;
  std::size_t paths_tried_ = 0;
  std::set<fs::path> programs_;
  std::set<std::string> found_;
};

std::set<std::string> lines_of(const std::string& text) {
  std::set<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.insert(line);
  return lines;
}

}  // namespace

bool describes_the_site(std::string_view name) {
  constexpr auto names =
      std::to_array<std::string_view>({"DISPLAY", "HOST", "HOSTNAME", "HOSTTYPE", "TMPDIR"});
  return is_search_path(name) || (name.starts_with("SLURM_") && !is_index_or_name_of_job(name)) ||
         std::ranges::count(names, name) > 0;
}

std::string list_variables(const VariableNames& left_out) {
  std::set<std::string> lines;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string_view name = text.substr(0, text.find('='));
    const std::string_view value = text.substr(std::min(name.size() + 1, text.size()));
    if (describes_the_site(name) || describes_the_run(name, value) || left_out.contains(name))
      continue;
    lines.insert(fmt::format("{}={:016x}\n", name, checksum(std::as_bytes(std::span(text)))));
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

VariableNames changed_variables(const std::string& one, const std::string& other) {
  std::vector<std::string> lines;
  std::ranges::set_symmetric_difference(lines_of(one), lines_of(other), std::back_inserter(lines));
  VariableNames names;
  for (const std::string& line : lines) names.insert(line.substr(0, line.find('=')));
  return names;
}

std::optional<std::string> find_named(const VariableNames& names,
                                      const std::vector<std::string>& code,
                                      const std::vector<std::string>& command,
                                      const std::string& folder) {
  Search search(names, folder);
  for (const std::string& word : command) search.add_word(word);
  for (const std::string& path : code) search.add_code(path);
  return search.found().empty() ? std::nullopt : std::optional(*search.found().begin());
}

std::optional<std::string> find_listed(const VariableNames& names,
                                       const std::vector<std::string>& lists) {
  for (const std::string& list : lists) {
    for (const std::string& name : lines_of(list)) {
      if (names.contains(name)) return name;
    }
  }
  return std::nullopt;
}

}  // namespace tocsin::launch
