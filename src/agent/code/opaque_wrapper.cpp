#include "agent/code/opaque_wrapper.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <ranges>
#include <sstream>
#include <vector>

#include "agent/children/process_table.hpp"
#include "base/build_id.hpp"
#include "base/descriptor.hpp"

namespace tocsin::agent {
namespace {

namespace fs = std::filesystem;

bool is_mpi_library(const std::string& name) {
  return name.starts_with("libmpi") && name.find(".so") != std::string::npos;
}

// Empty unless `word` names an executable ELF file, which is sought as execvp would.
std::optional<std::vector<std::string>> dynamic_names_of(const ExecutedCommand& command,
                                                         const std::string& word) {
  std::istringstream folders(word.find('/') != std::string::npos ? "." : command.search_path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path path = fs::path(command.folder) / folder / word;
    std::error_code ignored;
    if (!fs::is_regular_file(path, ignored) || ::access(path.c_str(), X_OK) < 0) continue;
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!is_elf_file(file.get())) break;
    return dynamic_names_of_file(file.get());
  }
  return std::nullopt;
}

bool has_loaded_mpi(pid_t pid) {
  std::ifstream maps(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(maps, line);) {
    if (is_mpi_library(line.substr(line.rfind('/') + 1))) return true;
  }
  return false;
}

std::string find_program_without_job_below(pid_t parent) {
  for (const pid_t thread : threads_of(parent)) {
    for (const pid_t child : children_of_thread(thread)) {
      // A process that is exiting shows no variables either, but by then no mappings.
      std::error_code ignored;
      const bool is_cut_off = has_loaded_mpi(child) && variable_of(child, "TOCSIN_SIZE").empty() &&
                              has_loaded_mpi(child);
      std::string program =
          is_cut_off ? fs::read_symlink(fmt::format("/proc/{}/exe", child), ignored).string()
                     : find_program_without_job_below(child);
      if (!program.empty()) return program;
    }
  }
  return "";
}

}  // namespace

bool ExecutedCommand::is_opaque() const {
  const auto names = dynamic_names_of(*this, words.front());
  const auto is_exec = [](const std::string& name) {
    return name.starts_with("execv") || name.starts_with("execl") ||
           name.starts_with("posix_spawn");
  };
  const auto calls_kernel = [](const std::string& name) {
    return name == "syscall" || name.starts_with("_cgo_");
  };
  return names && std::ranges::none_of(*names, is_exec) &&
         (names->empty() || std::ranges::any_of(*names, calls_kernel));
}

std::string ExecutedCommand::find_mpi_program() const {
  const auto is_mpi_program = [&](const std::string& word) {
    const auto names = dynamic_names_of(*this, word);
    return names && std::ranges::any_of(*names, is_mpi_library);
  };
  for (const std::string& word : words | std::views::drop(1)) {
    if (is_mpi_program(word)) return word;
    std::istringstream parts(word);
    // Within a word, only paths count: a search of PATH for each would slow the job's end.
    for (std::string part; parts >> part;) {
      if (part.ends_with(';')) part.pop_back();
      if (part != word && part.find('/') != std::string::npos && is_mpi_program(part)) return part;
    }
  }
  return "";
}

std::string find_running_program_without_job() {
  return find_program_without_job_below(::getpid());
}

std::string OpaqueWrapper::explain() const {
  return fmt::format(
      "a rank has ended without joining the job, so {1} may have run alone in each rank\n"
      "  {0} does not start programs through the C library. If it is a wrapper, have it pass on "
      "its environment, or put it before mpiexec.",
      wrapper, program.empty() ? "an MPI program" : program);
}

}  // namespace tocsin::agent
