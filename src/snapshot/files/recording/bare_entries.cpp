#include "snapshot/files/recording/bare_entries.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <system_error>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/journal/left_folders.hpp"

namespace tocsin::snapshot::files {
namespace {

bool is_there(const BareEntry& entry) {
  const Status found = cached_status_of(entry.path).value_or(Status{});
  return S_ISDIR(entry.mode)   ? found.is_folder()
         : S_ISLNK(entry.mode) ? read_link(entry.path) == entry.target
                               : found.is_pipe();
}

}  // namespace

std::optional<BareEntry> bare_entry_at(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status || status->attributes.owner != ::geteuid() ||
      !(status->is_folder() || status->is_symbolic_link() || status->is_pipe())) {
    return std::nullopt;
  }
  return BareEntry{.path = path,
                   .mode = status->attributes.mode,
                   .target = status->is_symbolic_link() ? read_link(path).value_or("") : ""};
}

int make_again(const BareEntry& entry) {
  const ShortPath path(entry.path);
  left_folders().make_way(entry.path);  // This node's ranks may have made it after the checkpoint.
  const int result = S_ISDIR(entry.mode)   ? ::mkdir(path.c_str(), S_IRWXU)
                     : S_ISLNK(entry.mode) ? ::symlink(entry.target.c_str(), path.c_str())
                                           : ::mkfifo(path.c_str(), S_IRUSR | S_IWUSR);
  if (result == 0) {
    if (!S_ISLNK(entry.mode)) ::chmod(path.c_str(), entry.mode & ALLPERMS);
    return 0;
  }
  const int error = errno;
  return is_there(entry) ? 0 : error;
}

bool is_something_else_at(const BareEntry& entry) {
  return status_of(entry.path) && !is_there(entry);
}

std::string warn_or_refuse(const BareEntry& entry, int error) {
  if (error != EEXIST) {
    return fmt::format("the job had made {} on another node's disk, and it cannot be made here: {}",
                       entry.path, std::generic_category().message(error));
  }
  throw Error(fmt::format(
      "the job had made {} on another node's disk, and here that is something else\n"
      "  Write to a file system that all nodes share, or name it with --protect-ignore.",
      entry.path));
}

}  // namespace tocsin::snapshot::files
