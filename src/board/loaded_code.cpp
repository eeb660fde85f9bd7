#include "board/loaded_code.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <ranges>
#include <sstream>
#include <utility>

#include "base/build_id.hpp"
#include "base/checksum.hpp"
#include "base/descriptor.hpp"
#include "base/redirection.hpp"
#include "board/closed_libraries.hpp"
#include "board/loaded_object.hpp"
#include "board/process_life.hpp"

namespace tocsin::board {
namespace {

namespace fs = std::filesystem;
using Kind = CodeFile::Kind;

constexpr const char* own_executable = "/proc/self/exe";
constexpr std::size_t checksums_max = 4096;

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

std::vector<std::string> split(const std::string& list, char separator) {
  std::istringstream text(list);
  std::vector<std::string> parts;
  for (std::string part; std::getline(text, part, separator);) parts.push_back(part);
  return parts;
}

std::vector<std::string> split_variable(const char* name, char separator) {
  const char* value = std::getenv(name);
  return split(value != nullptr ? value : "", separator);
}

// Prefers the path given to execve, which a wrapper will use again, unless that was a script.
fs::path path_of_executable() {
  std::error_code ignored;
  const fs::path executed = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));
  return fs::equivalent(executed, own_executable, ignored)
             ? executed
             : fs::read_symlink(own_executable, ignored);
}

// The paths of the mapped files, as the kernel has them now, by the ends of their mappings. It
// stops after the one at `address`: a new library lies below the older ones, so it comes early.
std::map<std::uintptr_t, std::string> read_mappings_up_to(std::uintptr_t address) {
  std::map<std::uintptr_t, std::string> paths;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; paths.upper_bound(address) == paths.end() && std::getline(maps, line);) {
    const std::size_t path = line.find('/');
    if (path == std::string::npos) continue;
    paths[std::strtoull(&line[line.find('-') + 1], nullptr, 16)] = line.substr(path);
  }
  return paths;
}

[[gnu::constructor]] void begin_watching() {
  watch_closed_libraries([] { LoadedCode::of_this_process().look(); });
}

}  // namespace

struct LoadedCode::Object {
  std::uintptr_t address = 0;
  std::string path;  // As the dynamic linker has it.
  Kind kind = Kind::plugin;
  std::string gnu_build_id;
  std::string build_id;
  bool is_linked = false;
};

struct LoadedCode::MappedFile {
  std::string path;
  bool is_removed = false;
};

LoadedCode& LoadedCode::of_this_process() {
  static auto* const instance = new LoadedCode;
  return *instance;
}

LoadedCode::LoadedCode() {
  const std::vector<std::string> lines = split_variable(redirection_variable, '\n');
  for (std::size_t line = 0; line + 1 < lines.size(); line += 2)
    redirections_[lines[line]] = lines[line + 1];
  const auto unlock = [] { of_this_process().mutex_.unlock(); };
  ::pthread_atfork([] { of_this_process().mutex_.lock(); }, unlock, unlock);
}

// Also forgets the objects that are gone. The dynamic linker lists the executable's libraries
// breadth first, so each comes after one that needs it.
std::vector<LoadedCode::Object> LoadedCode::list_new_objects() {
  const bool is_first_look = loaded_.empty();
  auto before = std::exchange(loaded_, {});
  std::vector<Object> objects;
  std::set<std::string> needed;
  LoadedObject::for_each([&](const LoadedObject& loaded) {
    Object object{loaded.first_address(), loaded.path()};
    if (auto known = before.extract({object.address, object.path})) {
      loaded_.insert(std::move(known));
      return;
    }
    if (is_first_look && objects.empty()) {
      object.kind = Kind::executable;
    } else if (object.path.find('/') == std::string::npos) {
      return;  // The vDSO.
    } else if (loaded.base() == ::getauxval(AT_BASE)) {
      object.kind = Kind::dynamic_linker;
    }
    std::vector<std::string> names = loaded.names(DT_SONAME);
    names.insert(names.end(), {object.path, fs::path(object.path).filename()});
    object.is_linked = object.kind != Kind::plugin ||
                       std::ranges::any_of(names, [&](auto& name) { return needed.erase(name); });
    if (object.is_linked)
      std::ranges::move(loaded.names(DT_NEEDED), std::inserter(needed, needed.end()));
    object.build_id = object.gnu_build_id = loaded.gnu_build_id();
    if (object.build_id.empty()) object.build_id = loaded.hash_of_constant_parts();
    objects.push_back(std::move(object));
  });
  return objects;
}

// Another client of a file server may have replaced the file, with no sign of that here.
std::uint64_t LoadedCode::checksum_of(const std::string& path, const Object& object) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (::fstat(file.get(), &status) < 0 || build_id_of_file(file.get()) != object.gnu_build_id)
    return 0;
  if (checksums_.size() == checksums_max) checksums_.clear();
  std::uint64_t& checksum =
      checksums_[{status.st_dev, status.st_ino, static_cast<std::uint64_t>(status.st_ctim.tv_sec),
                  static_cast<std::uint64_t>(status.st_ctim.tv_nsec)}];
  if (checksum == 0) checksum = checksum_of_code(file.get());
  return checksum;
}

CodeFile LoadedCode::describe(const Object& object, const MappedFile& mapped) {
  std::error_code ignored;
  const bool is_executable = object.kind == Kind::executable;
  CodeFile file{
      .kind = object.kind,
      .path = fs::absolute(is_executable ? path_of_executable() : fs::path(object.path), ignored),
      .build_id = object.build_id,
      .is_linked = object.is_linked};
  const auto redirection = redirections_.find(file.path);
  const bool is_redirected = redirection != redirections_.end();
  if (!mapped.is_removed) {
    file.checksum = checksum_of(mapped.path, object);
  } else if (is_executable || is_redirected) {
    file.checksum = checksum_of(is_executable ? own_executable : redirection->second, object);
  }
  if (is_executable || is_redirected) return file;

  // The process may have changed its folder since it opened the file.
  if (!object.path.starts_with('/') && !fs::equivalent(file.path, mapped.path, ignored))
    file.path = mapped.path;
  // A compiler may remove its output once that is loaded. If another file has taken its place, that
  // was a rebuild.
  const bool is_generated =
      !object.is_linked &&
      (mapped.is_removed ? !fs::exists(mapped.path, ignored)
                         : file.checksum != 0 && was_written_in_this_life(mapped.path, ages_));
  if (is_generated) file.kind = Kind::generated;
  return file;
}

void LoadedCode::note_changes() {
  const std::uint64_t count = count_loads_and_unloads();
  if (std::exchange(change_count_, count) == count) return;
  const std::vector<Object> objects = list_new_objects();
  if (objects.empty()) return;
  const std::map<std::uintptr_t, std::string> mappings =
      read_mappings_up_to(std::ranges::max(objects, {}, &Object::address).address);
  for (const Object& object : objects) {
    constexpr std::string_view removed = " (deleted)";
    const auto mapping = mappings.upper_bound(object.address);
    MappedFile mapped{mapping != mappings.end() ? mapping->second : object.path};
    mapped.is_removed = mapped.path.ends_with(removed);
    if (mapped.is_removed) mapped.path.resize(mapped.path.size() - removed.size());
    const CodeFile& file = loaded_[{object.address, object.path}] = describe(object, mapped);
    if (!taken_.contains(file)) untaken_.insert(file);
  }
}

void LoadedCode::look() {
  const std::scoped_lock lock(mutex_);
  note_changes();
}

// A program that resolves a link itself opens the file by its real path. So links are looked for
// where they usually are: in the folders above the file, and in those that the program searches.
void LoadedCode::mark_recent(std::vector<CodeFile>& files, Instant job_start) {
  std::set<fs::path> folders{"."};
  for (const std::string& folder : split_variable("LD_LIBRARY_PATH", ':')) folders.insert(folder);
  auto plugins = files | std::views::filter([](const CodeFile& file) {
                   return !file.is_linked && file.kind != Kind::generated;
                 });
  if (plugins.empty()) return;
  for (const CodeFile& file : plugins) {
    for (fs::path path = file.path; path.has_relative_path();)
      folders.insert(path = path.parent_path());
  }
  std::set<fs::path> targets;
  for (const fs::path& folder : folders) {
    for (fs::path& target : ages_.targets_of_links_since(folder, job_start))
      targets.insert(std::move(target));
  }
  for (CodeFile& file : plugins) {
    std::error_code ignored;
    // A part may be a symbolic link, and then what it leads to may have been moved as well.
    const auto has_changed = [&](const fs::path& part) {
      return ages_.has_changed_since(part, job_start) ||
             ages_.has_changed_since(fs::canonical(part, ignored), job_start);
    };
    fs::path changed = fs::path(file.path).lexically_normal();
    while (changed.has_relative_path() && !has_changed(changed)) changed = changed.parent_path();
    file.changed_length = static_cast<std::uint32_t>(changed.native().size());
    for (fs::path path = fs::canonical(file.path, ignored); path.has_relative_path();
         path = path.parent_path())
      file.has_new_link |= targets.contains(path);
    file.is_recent = file.has_new_link || ages_.was_written_since(file.path, job_start);
  }
}

std::vector<CodeFile> LoadedCode::take_new(std::optional<Instant> job_start) {
  const std::scoped_lock lock(mutex_);
  note_changes();
  if (untaken_.empty()) return {};
  if (taken_.empty()) {
    for (const CodeFile& file : loaded_ | std::views::values) {
      if (file.kind != Kind::plugin || untaken_.erase(file) == 0) continue;
      CodeFile library = file;
      library.kind = Kind::library;
      untaken_.insert(std::move(library));
    }
    // Programs that this one runs get the files that are there now, as those of other ranks do.
    ::unsetenv(redirection_variable);
  }
  std::vector<CodeFile> files(untaken_.begin(), untaken_.end());
  std::erase_if(untaken_, [](const CodeFile& file) { return file.kind == Kind::generated; });
  taken_.merge(std::exchange(untaken_, {}));
  if (job_start) mark_recent(files, *job_start);
  return files;
}

std::vector<CodeFile> LoadedCode::taken() {
  const std::scoped_lock lock(mutex_);
  return {taken_.begin(), taken_.end()};
}

std::uint64_t checksum_of_search_paths() {
  std::uint64_t sum = 1;  // Their order in the environment does not matter.
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    if (variable.substr(0, variable.find('=')).ends_with("PATH"))
      sum += checksum(std::as_bytes(std::span(variable)));
  }
  return sum;
}

}  // namespace tocsin::board
