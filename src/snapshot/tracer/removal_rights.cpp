#include "snapshot/tracer/removal_rights.hpp"

#include <linux/capability.h>
#include <unistd.h>

#include <cstdio>

#include "snapshot/files/journal/left_folders.hpp"

namespace tocsin::snapshot::files {
namespace {

// Any other error from a probe says nothing about the call, which then just runs.
bool is_refusal(int error) {
  return error == EACCES || error == EPERM || error == EROFS || error == EXDEV;
}

std::optional<struct stat> entry_at(const std::string& path) {
  struct stat status {};
  return ::lstat(ShortPath(path).c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

// Empty for a folder too, which no link keeps.
std::optional<struct stat> file_at(const std::string& path) {
  const std::optional<struct stat> entry = entry_at(path);
  return entry && !S_ISDIR(entry->st_mode) ? entry : std::nullopt;
}

bool may_act_as_any_owner() {
  const std::string capabilities = proc_field(::getpid(), "status", "CapEff");
  return (std::strtoull(capabilities.c_str(), nullptr, 16) >> CAP_FOWNER & 1) != 0;
}

void fail_if_refused(const Tracee& caller, const std::string& path, int error) {
  if (is_refusal(error) && caller.has_our_rights()) throw LookupError(path, error);
}

// In a sticky folder, as /tmp is, only the owner of the file or of the folder may remove a name.
void check_may_remove(const Tracee& caller, const std::string& path, const struct stat& entry) {
  const std::string folder = parent_of(path);
  if (::access(ShortPath(folder).c_str(), W_OK | X_OK) != 0) fail_if_refused(caller, path, errno);
  const uid_t user = ::geteuid();
  if (entry.st_uid == user) return;
  const Attributes above = cached_status_of(folder).value_or(Status()).attributes;
  if ((above.mode & S_ISVTX) != 0 && above.owner != user && !may_act_as_any_owner())
    fail_if_refused(caller, path, EPERM);
}

}  // namespace

void check_may_unlink(const Tracee& caller, const std::string& path) {
  if (const std::optional<struct stat> file = file_at(path)) check_may_remove(caller, path, *file);
}

// rename(2) never renames ".", but first compares the two mounts. A container may have other mounts
// than the tracer, but no other devices.
void check_on_one_mount(const Tracee& caller, const std::string& from, const std::string& to) {
  const std::string old_folder = parent_of(from);
  const std::string new_folder = parent_of(to);
  if (old_folder == new_folder ||
      ::rename(ShortPath(join(old_folder, ".")).c_str(),
               ShortPath(join(new_folder, ".")).c_str()) == 0 ||
      errno != EXDEV || left_folders().is_in_hidden(from) || left_folders().is_in_hidden(to))
    return;
  if (cached_status_of(old_folder).value_or(Status()).id.device !=
          cached_status_of(new_folder).value_or(Status()).id.device ||
      caller.has_our_rights())
    throw LookupError(to, EXDEV);
}

void check_may_rename_over(const Tracee& caller, const std::string& from, const std::string& to) {
  const std::optional<struct stat> moved = entry_at(from);
  const std::optional<struct stat> replaced = file_at(to);
  // The kernel needs no rights to refuse to move a folder into itself, or to rename a file to
  // another of its names, which does nothing.
  if (!moved || !replaced || is_at_or_under(to, from) || moved->st_ino == replaced->st_ino) return;
  check_may_remove(caller, from, *moved);
  check_may_remove(caller, to, *replaced);
}

}  // namespace tocsin::snapshot::files
