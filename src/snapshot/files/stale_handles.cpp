#include "snapshot/files/stale_handles.hpp"

#include <fcntl.h>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

// Empty, with errno set, at a folder that is neither there nor absent.
std::optional<Status> nearest_folder_above(std::string name) {
  while (true) {
    name = parent_of(name);
    const std::optional<Status> status = status_of(name);
    if (status || !is_absence(errno) || name == parent_of(name)) return status;
  }
}

// An inode's number may be used again, but not its handle. Empty if `path` cannot be reached.
std::optional<std::pair<FileId, std::uint64_t>> identity_of(const std::string& path) {
  const Descriptor file(::open(ShortPath(path).c_str(), O_PATH | O_CLOEXEC));
  const std::optional<Status> status = file ? cached_status_of(file.get()) : std::nullopt;
  if (!status) return std::nullopt;
  return std::pair(status->id, generation_of(file.get(), *status));
}

}  // namespace

bool is_export_missing(const std::string& path) {
  return !nearest_folder_above(last_name_of(path)) && errno == ESTALE;
}

void await_export(const std::string& path) {
  with_room(path, [&] {
    if (is_export_missing(path))
      throw StaleHandle("the file server does not offer " + last_name_of(path));
  });
}

bool may_be_same_file(const std::string& stale, const std::string& name) {
  const auto identity = identity_of(stale);
  return !identity || identity == identity_of(name);
}

bool is_gone_from_server(const std::string& path) {
  const std::string name = last_name_of(path);
  const std::optional<Status> cached = cached_status_of(path);
  const std::optional<Status> folder = nearest_folder_above(name);
  // A client unmounts an export within another when its top goes stale.
  if (!folder || (cached && cached->id.device != folder->id.device)) return false;
  return status_of(name) ? !may_be_same_file(path, name) : is_absence(errno);
}

bool has_failed_as_removed(const std::string& path) {
  const int error = errno;
  const bool is_gone = is_absence(error) || (error == ESTALE && is_gone_from_server(path));
  errno = error;
  return is_gone;
}

}  // namespace tocsin::snapshot::files
