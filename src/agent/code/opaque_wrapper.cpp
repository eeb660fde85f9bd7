#include "agent/code/opaque_wrapper.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <sstream>
#include <vector>

#include "agent/code/pinned_files.hpp"
#include "base/build_id.hpp"
#include "base/descriptor.hpp"

namespace tocsin::agent {
namespace {

// Empty unless `word` names an executable ELF file.
std::optional<std::vector<std::string>> dynamic_names_of(const std::string& word) {
  const std::string path = search_path(word).value_or(word);
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored) || ::access(path.c_str(), X_OK) < 0)
    return std::nullopt;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!is_elf_file(file.get())) return std::nullopt;
  return dynamic_names_of_file(file.get());
}

bool is_opaque(const std::string& word) {
  const auto names = dynamic_names_of(word);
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

bool is_mpi_program(const std::string& word) {
  const auto names = dynamic_names_of(word);
  return names && std::ranges::any_of(*names, [](const std::string& name) {
           return name.starts_with("libmpi") && name.find(".so") != std::string::npos;
         });
}

}  // namespace

std::optional<OpaqueWrapper> OpaqueWrapper::find_in(std::span<const std::string> command) {
  std::vector<std::string> words;
  for (const std::string& word : command) {
    words.push_back(word);
    std::istringstream parts(word);
    // Within a word, only paths count: a search of PATH for each would slow the job's end.
    for (std::string part; parts >> part;) {
      if (part.ends_with(';')) part.pop_back();
      if (part != word && part.find('/') != std::string::npos) words.push_back(part);
    }
  }
  const auto wrapper = std::ranges::find_if(words, is_opaque);
  if (wrapper == words.end()) return std::nullopt;
  const auto program = std::find_if(wrapper + 1, words.end(), is_mpi_program);
  return OpaqueWrapper{*wrapper, program != words.end() ? *program : ""};
}

std::string OpaqueWrapper::explain() const {
  return fmt::format(
      "a rank has ended without joining the job, so {1} may have run alone in each rank\n"
      "  {0} does not start programs through the C library. If it is a wrapper, have it pass on "
      "its environment, or put it before mpiexec.",
      wrapper, program.empty() ? "an MPI program" : program);
}

}  // namespace tocsin::agent
