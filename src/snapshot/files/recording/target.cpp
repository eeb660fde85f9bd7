#include "snapshot/files/recording/target.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/image_folder.hpp"
#include "snapshot/files/recording/lost_writes.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::files {
namespace {

bool is_descriptor(const std::string& file) { return file.starts_with("/proc/"); }

// Returns if the process's own call will fail too, or another node has removed the open file.
void throw_unless_shared(const std::string& file) {
  if (errno == EMFILE || errno == ENFILE || (errno == EACCES && is_descriptor(file))) {
    throw_system_error("examine " + file);
  }
  if (errno == ESTALE && is_descriptor(file)) return fail_call_if_stale(file);
  if (!is_lasting(errno)) throw LookupError(file, errno);
}

bool has_no_name(int handle) {
  const std::optional<Status> status = status_of(handle);
  if (status || errno != ESTALE) return status && status->links == 0;
  fail_call_if_stale(path_through(handle));
  return true;
}

// An undo that replaced the file under a link in the journal would leave its real name behind.
std::optional<std::string> find_own_name(int handle, const std::string& path, Journals& journals) {
  const std::optional<Status> status = status_of(handle);
  if (!status || !has_own_name(status->id, status->links, path, journals)) return std::nullopt;
  return find_other_name(status->id, path, Search::unless_tried);
}

// For a file that has a name somewhere, though not `path`.
std::optional<Target> find_in_journal(Descriptor handle, FileId id, const std::string& path,
                                      Journals& journals) {
  if (has_no_name(handle.get())) return std::nullopt;
  Journal* journal = journals.journal_for(path);
  const std::optional<std::string> kept = journal->keep(handle.get(), id.inode);
  const std::optional<Status> status = kept ? status_of(*kept) : std::nullopt;
  if (status && status->id == id) return Target{std::move(handle), *status, journal, *kept, true};
  // Another node may have removed its last link meanwhile.
  if (is_hidden_until_closed(path) || has_no_name(handle.get())) return std::nullopt;
  throw Error(fmt::format("it is changing {}, which is no longer found by that name", path));
}

// A file goes back if any of its names does, whichever the job has used.
std::optional<Target> find_by_watched_name(const Status& status, const std::string& path,
                                           Journals& journals) {
  const bool has_other_name = status.links > (path.ends_with(image::deleted_suffix) ? 0 : 1);
  if (!status.is_regular() || !has_other_name || is_kernel_interface(path) ||
      is_in_image_folder(path))
    return std::nullopt;
  const std::optional<std::string> name = find_watched_twin(status, path, journals);
  return name ? find_target(*name, journals) : std::nullopt;
}

}  // namespace

std::optional<Status> examine(const std::string& file) {
  const std::optional<Status> status = cached_status_of(file);
  if (!status) throw_unless_shared(file);
  return status;
}

std::optional<Target> find_target(const std::string& file, Journals& journals) {
  const int flags = O_PATH | O_CLOEXEC | (is_descriptor(file) ? 0 : O_NOFOLLOW);
  Descriptor handle(with_retries([&] { return ::open(ShortPath(file).c_str(), flags); }));
  const std::optional<Status> cached = handle ? cached_status_of(handle.get()) : std::nullopt;
  if (!cached) {
    throw_unless_shared(file);
    return std::nullopt;
  }
  for (std::optional<std::string> earlier;;) {
    std::optional<std::string> path = read_link(path_through(handle.get()));
    if (!path && errno == ENAMETOOLONG && !is_descriptor(file)) path = file;
    if (!path) throw_system_error("find the name of " + file);
    if (path->starts_with("/memfd:")) return std::nullopt;
    if (journals.is_ignored(*path)) return find_by_watched_name(*cached, *path, journals);

    const std::optional<Status> named = status_of(*path);
    if (named && named->id == cached->id && !is_hidden_until_closed(*path)) {
      return Target{std::move(handle), *named, journals.journal_for(*path), *path};
    }
    if (std::exchange(earlier, path) != path) continue;  // It may just have been renamed.
    const std::optional<std::string> other = find_own_name(handle.get(), *path, journals);
    const std::optional<Status> status = other ? status_of(*other) : std::nullopt;
    if (status && status->id == cached->id && !journals.is_ignored(*other)) {
      return Target{std::move(handle), *status, journals.journal_for(*other), *other};
    }
    return find_in_journal(std::move(handle), cached->id, *path, journals);
  }
}

}  // namespace tocsin::snapshot::files
