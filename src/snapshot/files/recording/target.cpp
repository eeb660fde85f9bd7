#include "snapshot/files/recording/target.hpp"

#include <fcntl.h>
#include <fmt/format.h>

namespace tocsin::snapshot::files {
namespace {

bool is_descriptor(const std::string& file) { return file.starts_with("/proc/"); }

// NFS and FUSE remove a file that is open by giving it such a name, until it is closed.
bool is_hidden_until_closed(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.starts_with(".nfs") || name.starts_with(".fuse_hidden");
}

// Any other failure is one that the process's own call will meet too.
void throw_if_ours(const std::string& file) {
  if (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == EIO ||
      (errno == EACCES && is_descriptor(file))) {
    throw_system_error("examine " + file);
  }
}

}  // namespace

std::optional<Status> examine(const std::string& file) {
  const std::optional<Status> status = cached_status_of(file);
  if (!status) throw_if_ours(file);
  return status;
}

std::optional<Target> find_target(const std::string& file, Journals& journals) {
  Descriptor handle(
      ::open(file.c_str(), O_PATH | O_CLOEXEC | (is_descriptor(file) ? 0 : O_NOFOLLOW)));
  if (!handle) {
    throw_if_ours(file);
    return std::nullopt;
  }
  const std::optional<std::string> path = read_link(path_through(handle.get()));
  if (!path) throw_system_error("find the name of " + file);
  if (journals.is_ignored(*path) || path->starts_with("/memfd:")) return std::nullopt;
  const std::optional<Status> cached = cached_status_of(handle.get());
  if (!cached) throw_if_ours(*path);
  if (!cached) return std::nullopt;

  const std::optional<Status> named = status_of(*path);
  const bool is_hidden = is_hidden_until_closed(*path);
  if (named && named->id == cached->id && !is_hidden) {
    return Target{std::move(handle), *named, journals.journal_for(*path), *path};
  }
  const std::optional<Status> unnamed = status_of(handle.get());
  // ESTALE: another node has removed it, and the call will fail.
  if (unnamed ? unnamed->links == 0 : errno == ESTALE) return std::nullopt;

  Journal* journal = journals.journal_for(*path);
  const std::optional<std::string> kept = journal->keep(handle.get(), cached->id.inode);
  const std::optional<Status> status = kept ? status_of(*kept) : std::nullopt;
  if (status && status->id == cached->id) {
    return Target{std::move(handle), *status, journal, *kept, true};
  }
  if (is_hidden) return std::nullopt;
  throw Error(fmt::format("it is changing {}, which is no longer found by that name", *path));
}

}  // namespace tocsin::snapshot::files
