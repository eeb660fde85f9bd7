#include "snapshot/files/journal/aside_folders.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdio>

#include "base/aside_name.hpp"
#include "base/checksum.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

// It depends on nothing else, so any host finds it, and so does a job that resumes.
std::string aside_of(std::string folder) {
  return folder.insert(folder.rfind('/') + 1, aside_prefix);
}

// Another user may have planted one.
bool is_own_folder(const std::string& path, mode_t mode_max = ACCESSPERMS) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == ::geteuid() && (status.st_mode & ACCESSPERMS & ~mode_max) == 0;
}

// Gives `action` the path that each had before it was set aside.
void for_each_set_aside_in(const std::string& folder, void (&action)(const std::string&)) {
  if (::access(folder.c_str(), R_OK) != 0) return;
  for (const std::string& name : list_folder(folder)) {
    if (is_set_aside(name)) action(join(folder, name.substr(aside_prefix.size())));
  }
}

void remove_if_empty(const std::string& folder) {
  const std::string aside = aside_of(folder);
  if (!is_own_folder(aside)) return;
  for_each_set_aside_in(aside, remove_if_empty);
  ::rmdir(aside.c_str());
}

void settle(const std::string& folder) {
  const std::string aside = aside_of(folder);
  if (!is_own_folder(aside)) return;
  for_each_set_aside_in(aside, settle);
  if (::rmdir(aside.c_str()) == 0) return;
  std::string target = folder;
  for (int count = 1; status_of(target); ++count) target = fmt::format("{}.{}", folder, count);
  ::rename(aside.c_str(), target.c_str());
}

}  // namespace

bool is_set_aside(std::string_view name) { return name.starts_with(aside_prefix); }

void set_aside(const std::string& folder, const std::string& journal) {
  const std::string named = shown(folder);
  const std::string note = fmt::format("{}{:x}", aside_note_prefix, checksum(wire::encode(named)));
  if (::symlink(named.c_str(), join(journal, note).c_str()) == 0 || errno == EEXIST)
    ::rename(folder.c_str(), aside_of(folder).c_str());
}

bool bring_back(const std::string& folder, mode_t mode) {
  const std::string aside = aside_of(folder);
  // The same call has made it, as a rule. One that asks for a more private folder gets a new one.
  if (!is_own_folder(aside, mode) || ::rename(aside.c_str(), folder.c_str()) != 0) return false;
  ::utimensat(AT_FDCWD, folder.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  return true;
}

void remove_set_aside_in(const std::string& folder) {
  for_each_set_aside_in(folder, remove_if_empty);
}

void settle_set_aside(const std::string& note) {
  try {
    if (const std::optional<std::string> folder = read_link(note)) settle(*folder);
  } catch (const Error&) {
    // The job's result does not depend on it.
  }
}

}  // namespace tocsin::snapshot::files
