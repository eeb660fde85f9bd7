#pragma once

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

// A file that is about to be changed, with a name by which an undo will find it.
struct Target {
  Descriptor handle;  // Opened with O_PATH.
  Status status;
  Journal* journal = nullptr;
  // A file that has been removed while open is found by its name in the journal.
  std::string path;
  bool is_removed = false;
  bool is_moved = false;  // The process reaches it by an old name, with a cache of its own.
};

// `file` is as in changes.hpp. Empty if there is no such file, or it is not rolled back, or it has
// no name anywhere: the process images hold such scratch files. Throws Error.
[[nodiscard]] std::optional<Target> find_target(const std::string& file, Journals& journals);

// The same as `cached_status_of`, but throws Error if the process hides its descriptors from us.
[[nodiscard]] std::optional<Status> examine(const std::string& file);

}  // namespace tocsin::snapshot::files
