#include "agent/code/pinned_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <sstream>

#include "agent/limits.hpp"
#include "base/build_id.hpp"
#include "base/redirection.hpp"
#include "base/script_report.hpp"

namespace tocsin::agent {
namespace {

namespace fs = std::filesystem;
using Kind = board::CodeFile::Kind;

// O_NONBLOCK, in case the path now names a FIFO.
Descriptor open_to_read(const std::string& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

// Any process of this user can open this path, without inheriting the descriptor.
std::string path_in_proc(const Descriptor& file) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file.get());
}

// The change time is left out, since unlinking a file alters it.
bool is_same(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino && one.st_size == other.st_size &&
         one.st_mtim.tv_sec == other.st_mtim.tv_sec && one.st_mtim.tv_nsec == other.st_mtim.tv_nsec;
}

bool is_unchanged(const std::string& path, const std::optional<struct stat>& before) {
  struct stat now {};
  return before && ::stat(path.c_str(), &now) == 0 && is_same(*before, now);
}

bool is_regular(const std::string& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored);
}

// Other files on the command line are the program's data, which it may well change.
bool is_script(const std::string& word) {
  if (!is_regular(word)) return false;
  if (has_script_ending(word)) return true;
  std::array<char, 2> start{};
  return ::access(word.c_str(), X_OK) == 0 &&
         ::read(open_to_read(word).get(), start.data(), start.size()) > 0 &&
         start == std::array{'#', '!'};
}

// The checksum is zero if the file cannot be read.
board::CodeFile describe_file(const std::string& path) {
  std::error_code ignored;
  const Descriptor file = open_to_read(path);
  const fs::path absolute = fs::absolute(path, ignored);
  if (is_elf_file(file.get())) return {Kind::executable, absolute, checksum_of_code(file.get())};
  return {Kind::script, absolute.lexically_normal(), checksum_of_code(file.get())};
}

}  // namespace

std::string searched_folders(std::span<const std::string> given) {
  constexpr std::string_view prefix = "PATH=";
  std::string first;
  for (const std::string& variable : given) {
    if (variable.starts_with(prefix)) first = variable.substr(prefix.size()) + ':';
  }
  const char* own = std::getenv("PATH");
  return first + (own != nullptr ? own : "/bin:/usr/bin");
}

std::optional<std::string> search_path(const std::string& program,
                                       std::span<const std::string> given) {
  if (program.find('/') != std::string::npos) return std::nullopt;
  std::istringstream folders(searched_folders(given));
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path candidate = fs::path(folder) / program;
    if (is_regular(candidate) && ::access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  return std::nullopt;
}

void PinnedFiles::add_command(std::span<const std::string> command,
                              std::span<const std::string> variables,
                              const std::string& audit_library) {
  audit_library_ = open_to_read(audit_library);
  // If there is no such program, execve will report it.
  programs_.push_back(search_path(command.front(), variables).value_or(command.front()));
  const board::CodeFile program = describe_file(programs_.back());
  absolute_programs_.push_back(program.path);
  track(program);
  std::error_code ignored;
  folders_.note_at_start(program.path);
  folders_.note_at_start(fs::current_path(ignored) / "");
  for (const std::string& word : command.subspan(1)) {
    if (is_script(word)) track(describe_file(word));
  }
}

void PinnedFiles::add(const board::CodeFile& file) {
  Entry* entry = track(file);
  if (entry == nullptr) return;
  entry->loaded_checksums.insert(file.checksum);
  if (!file.is_linked && file.kind != Kind::script) folders_.note_plugin(file.path);
}

PinnedFiles::Entry* PinnedFiles::track(const board::CodeFile& file) {
  if (file.kind == Kind::generated) entries_.erase(file.path);
  if (file.kind == Kind::generated || file.checksum == 0) return nullptr;
  Entry& entry = entries_.try_emplace(file.path, Entry{file.kind}).first->second;
  entry.checksums.insert(file.checksum);
  if (!entry.status) verify(file.path, entry);
  return &entry;
}

std::string PinnedFiles::find_foreign_file() const {
  for (const auto& [path, entry] : entries_) {
    if (entry.checksum_here == 0 || entry.loaded_checksums.empty()) continue;
    if (!entry.loaded_checksums.contains(entry.checksum_here)) return path;
  }
  return {};
}

bool PinnedFiles::has_other_file(const std::string& path) const {
  const auto entry = entries_.find(path);
  return entry != entries_.end() && is_regular(path) && !is_unchanged(path, entry->second.status);
}

bool PinnedFiles::has_same_inode(const std::string& path) const {
  const auto entry = entries_.find(path);
  struct stat now {};
  return entry != entries_.end() && entry->second.status && ::stat(path.c_str(), &now) == 0 &&
         now.st_dev == entry->second.status->st_dev && now.st_ino == entry->second.status->st_ino;
}

void PinnedFiles::probe() const {
  for (const auto& [path, entry] : entries_) std::ignore = is_elf_file(open_to_read(path).get());
}

bool PinnedFiles::verify(const std::string& path, Entry& entry) {
  Descriptor file = open_to_read(path);
  struct stat status {};
  // A file that cannot be opened cannot be loaded by mistake either.
  if (::fstat(file.get(), &status) < 0) return true;
  entry.checksum_here = checksum_of_code(file.get());
  if (!entry.checksums.contains(entry.checksum_here)) return false;
  entry.status = status;
  if (entry.kind == Kind::library) entry.tls_size = tls_size_of_file(file.get());
  const bool can_redirect = (entry.kind == Kind::executable || entry.kind == Kind::library) &&
                            path.find('\n') == std::string::npos;
  if (can_redirect && !descriptors_are_scarce()) entry.pinned = std::move(file);
  return true;
}

std::string PinnedFiles::check_pinned(Entry& entry) {
  // Opening it again makes an NFS client ask the server, which may have freed it.
  const Descriptor file = open_to_read(path_in_proc(entry.pinned));
  struct stat status {};
  if (::fstat(file.get(), &status) < 0) {
    return "has been replaced or removed, and its file system has not kept the old one";
  }
  if (is_same(status, *entry.status)) return "";
  if (status.st_size != entry.status->st_size ||
      checksum_of_code(file.get()) != entry.checksum_here)
    return "has been written to since the job loaded it";
  entry.status = status;  // It was only touched.
  return "";
}

// With an audit library, the dynamic linker sizes the static thread-local storage before it has
// seen the program's libraries. Those that need much of it would then fail to load.
std::size_t PinnedFiles::static_tls_needed() const {
  std::size_t size = 512;  // The linker's default.
  for (const auto& [path, entry] : entries_) size += entry.tls_size;
  return size;
}

StartPlan PinnedFiles::plan_start() {
  StartPlan plan{.executables = programs_};
  std::string redirections;
  for (auto& [path, entry] : entries_) {
    if (is_unchanged(path, entry.status)) continue;
    if (!entry.pinned) {
      if (!is_regular(path)) plan.removed.insert(path);
      // If the file here never matched, the processes may see another file at this path, as in a
      // container. What a new process loads is checked in any case, but not what it reads.
      if (verify(path, entry) || (!entry.status && entry.kind != Kind::script)) continue;
      plan.refusal = path + " is not what it was when the job loaded it";
      // A file that was written in place may have changed under the processes that ran it.
      if (entry.kind == Kind::script || has_same_inode(path)) return {.refusal = plan.refusal};
      plan.lacks_only_libraries = true;
      continue;
    }
    const std::string fault = check_pinned(entry);
    if (!fault.empty()) return {.refusal = fmt::format("{} {}", path, fault)};
    if (is_unchanged(path, entry.status)) continue;
    redirections += fmt::format("{}\n{}\n", path, path_in_proc(entry.pinned));
    for (std::size_t index = 0; index < programs_.size(); ++index) {
      if (path == absolute_programs_[index]) plan.executables[index] = path_in_proc(entry.pinned);
    }
  }
  plan.folders = folders_.compare();
  if (!redirections.empty() && audit_library_) {
    plan.variables = {
        fmt::format("{}={}", redirection_variable, redirections),
        fmt::format("LD_AUDIT={}{}{}", path_in_proc(audit_library_),
                    other_auditors_.empty() ? "" : ":", other_auditors_),
        fmt::format("GLIBC_TUNABLES=glibc.rtld.optional_static_tls={}{}{}", static_tls_needed(),
                    other_tunables_.empty() ? "" : ":", other_tunables_)};
  }
  return plan;
}

}  // namespace tocsin::agent
