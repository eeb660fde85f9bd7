#include "board/loaded_code.hpp"

#include <fcntl.h>
#include <link.h>
#include <sys/auxv.h>

#include <cstdlib>
#include <filesystem>
#include <sstream>
#include <utility>

#include "base/build_id.hpp"
#include "base/descriptor.hpp"
#include "base/redirection.hpp"
#include "board/closed_libraries.hpp"

namespace tocsin::board {
namespace {

namespace fs = std::filesystem;
using Kind = CodeFile::Kind;

constexpr const char* own_executable = "/proc/self/exe";

std::uint64_t count_loads_and_unloads() {
  std::uint64_t count = 0;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* result) {
        *static_cast<std::uint64_t*>(result) = object->dlpi_adds + object->dlpi_subs;
        return 1;
      },
      &count);
  return count;
}

// The audit library may have redirected the path to another file.
Descriptor open_loaded_file(std::string path) {
  const char* redirections = std::getenv(redirection_variable);
  std::istringstream lines(redirections != nullptr ? redirections : "");
  for (std::string from, to; std::getline(lines, from) && std::getline(lines, to);) {
    if (from == path) path = to;
  }
  return Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

// Prefers the path given to execve, which a wrapper will use again, unless that was a script.
fs::path path_of_executable() {
  std::error_code ignored;
  const fs::path executed = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));
  return fs::equivalent(executed, own_executable, ignored)
             ? executed
             : fs::read_symlink(own_executable, ignored);
}

}  // namespace

// A compiler may remove its output once that is loaded. A file that is newer, but is another build
// than the one in memory, was replaced after the load by a rebuild.
bool LoadedCode::is_generated(const CodeFile& file) {
  const Descriptor now_there = open_loaded_file(file.path);
  return !now_there || (ages_.is_newer_than_process(file.path) &&
                        build_id_of_file(now_there.get()) == file.build_id);
}

std::vector<CodeFile> LoadedCode::take_new() {
  const std::uint64_t count = count_loads_and_unloads();
  std::vector<CodeFile> candidates = take_closed_libraries();
  if (change_count_ == count && candidates.empty()) return {};
  const bool is_first_call = !std::exchange(change_count_, count);

  for (CodeFile& file : candidates) {
    loaded_.erase(file);
    file.kind = Kind::plugin;
  }
  const std::set<CodeFile> loaded_before = std::exchange(loaded_, {});
  for (CodeFile& file : list_loaded_objects()) {
    loaded_.insert(file);
    if (loaded_before.contains(file)) continue;
    if (!is_first_call) file.kind = Kind::plugin;
    candidates.push_back(std::move(file));
  }

  std::set<CodeFile> files;
  for (CodeFile& file : candidates) {
    std::error_code ignored;
    file.path = fs::absolute(file.path, ignored);
    if (file.build_id.empty()) file.build_id = build_id_of_file(open_loaded_file(file.path).get());
    if (file.build_id.empty()) continue;
    if (file.kind == Kind::executable) file.path = fs::absolute(path_of_executable(), ignored);
    const auto known = installed_.find(file.name());
    if (known != installed_.end() && known->second.contains(file)) continue;
    if (file.kind == Kind::plugin && is_generated(file)) {
      file.kind = Kind::generated;
      files.insert(file);
    } else {
      std::set<CodeFile>& namesakes = installed_[file.name()];
      namesakes.insert(file);
      files.insert(namesakes.begin(), namesakes.end());
    }
  }
  // Programs that this one runs get the files that are there now, as those of other ranks do.
  if (is_first_call) ::unsetenv(redirection_variable);
  return {files.begin(), files.end()};
}

}  // namespace tocsin::board
