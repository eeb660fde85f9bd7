#include "snapshot/tracer/removal_rights.hpp"

#include <linux/capability.h>
#include <unistd.h>

#include <cstdio>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

// Any other error from a probe says nothing about the call, which then just runs.
bool is_refusal(int error) {
  return error == EACCES || error == EPERM || error == EROFS || error == EXDEV;
}

// Empty if `path` is missing, or a folder, which no link keeps.
std::optional<struct stat> file_at(const std::string& path) {
  struct stat status {};
  if (::lstat(ShortPath(path).c_str(), &status) != 0 || S_ISDIR(status.st_mode))
    return std::nullopt;
  return status;
}

bool may_act_as_any_owner() {
  const std::string capabilities = proc_field(::getpid(), "status", "CapEff");
  return (std::strtoull(capabilities.c_str(), nullptr, 16) >> CAP_FOWNER & 1) != 0;
}

void fail_if_refused(const Tracee& caller, const std::string& path, int error) {
  if (is_refusal(error) && caller.has_our_rights()) throw LookupError(path, error);
}

}  // namespace

// In a sticky folder, as /tmp is, only the owner of the file or of the folder may remove a name.
void check_may_unlink(const Tracee& caller, const std::string& path) {
  const std::optional<struct stat> file = file_at(path);
  if (!file) return;
  const std::string folder = parent_of(path);
  if (::access(ShortPath(folder).c_str(), W_OK | X_OK) != 0) fail_if_refused(caller, path, errno);
  const uid_t user = ::geteuid();
  if (file->st_uid == user) return;
  const Attributes above = cached_status_of(folder).value_or(Status()).attributes;
  if ((above.mode & S_ISVTX) != 0 && above.owner != user && !may_act_as_any_owner())
    fail_if_refused(caller, path, EPERM);
}

// rename(2) never renames ".", but first compares the two mounts.
void check_may_rename_over(const Tracee& caller, const std::string& from, const std::string& to) {
  const std::optional<struct stat> moved = file_at(from);
  const std::optional<struct stat> replaced = file_at(to);
  if (!moved || !replaced) return;
  const ShortPath old_folder(join(parent_of(from), "."));
  const ShortPath new_folder(join(parent_of(to), "."));
  if (::rename(old_folder.c_str(), new_folder.c_str()) != 0) fail_if_refused(caller, to, errno);
  // To rename a file to another of its names does nothing, and needs no rights.
  if (moved->st_ino == replaced->st_ino) return;
  check_may_unlink(caller, from);
  check_may_unlink(caller, to);
}

}  // namespace tocsin::snapshot::files
