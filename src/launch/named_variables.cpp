#include "launch/named_variables.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "agent/code/pinned_files.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

using Names = std::set<std::string, std::less<>>;

constexpr std::size_t scanned_max = 256 << 20;

bool is_in_name(char letter) {
  return std::isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '_';
}

// Schedulers, shells and libraries set these. They count only if -x names them.
bool describes_the_run(std::string_view name) {
  constexpr auto prefixes = std::to_array<std::string_view>(
      {"_",    "BASH", "COBALT_", "CUDA_",   "FI_",   "FLUX_", "JOB_", "LC_",
       "LD_",  "LSB_", "LSF_",    "OMP_",    "OMPI_", "PBS_",  "PMI",  "ROCR_",
       "SGE_", "SSH_", "TERM",    "TOCSIN_", "UCX_",  "XDG_"});
  constexpr auto names = std::to_array<std::string_view>(
      {"COLUMNS", "ENVIRONMENT", "HOME", "LANG", "LINES", "LOGNAME", "NSLOTS", "OLDPWD", "PWD",
       "SHELL", "SHLVL", "TEMP", "TMP", "USER"});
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
  return ::access(real.c_str(), X_OK) == 0 || real.extension() == ".sh" ||
         real.extension() == ".py";
}

// In a binary, short names would turn up by chance.
void find_names(std::istream& source, const Names& wanted, std::set<std::string>& found) {
  constexpr std::size_t binary_name_size_min = 3;
  const bool is_binary = source.peek() == '\x7f';
  std::string word;
  std::istreambuf_iterator<char> next(source);
  for (std::size_t count = 0; count < scanned_max; ++count, ++next) {
    const bool is_over = next == std::istreambuf_iterator<char>();
    if (!is_over && is_in_name(*next)) {
      word += *next;
      continue;
    }
    const bool counts = !is_binary || word.size() >= binary_name_size_min;
    if (counts && !word.empty() && wanted.contains(word)) found.insert(word);
    if (is_over) return;
    word.clear();
  }
}

}  // namespace

bool describes_the_site(std::string_view name) {
  return name.ends_with("PATH") || name.starts_with("SLURM_") || name.starts_with("HOST") ||
         name == "TMPDIR" || name == "DISPLAY";
}

std::set<std::string> named_variables(const std::vector<std::string>& command,
                                      const std::string& folder) {
  Names wanted;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string_view name = text.substr(0, text.find('='));
    if (!describes_the_site(name) && !describes_the_run(name)) wanted.emplace(name);
  }
  std::set<std::string> found;
  for (const std::string& word : command) {
    std::istringstream text(word);
    find_names(text, wanted, found);
    fs::path path = fs::path(folder) / word;
    if (!is_users_program(path) && word.find('/') == word.npos)
      path = agent::search_path(word).value_or("");
    if (!is_users_program(path)) continue;
    std::ifstream file(path, std::ios::binary);
    find_names(file, wanted, found);
  }
  return found;
}

}  // namespace tocsin::launch
