#pragma once

#include <sys/syscall.h>
#include <sys/types.h>

#include <string>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// A system call that is about to look up a path.
struct Lookup {
  enum class Kind {
    tests,     // It shows whether the file is there: `stat`, `access`, or an open for reading.
    resolves,  // Later calls can bypass the path's symbolic links: `readlink`, or a folder's open.
    enters,    // The same, by `chdir`.
    discards,  // It removes the file if there is one, so the program has no use for it: `rm -f`.
    lists,     // It reads the first entries of an open folder.
    // Only own_views.hpp gets the rest.
    passes,    // It makes or changes what is there.
    examines,  // An `fstat`. The path is that of the open file.
    maps,      // Likewise, for a private mapping.
  };

  std::string path;  // Absolute, with its symbolic links.
  long call = 0;     // The system call's number.
  Kind kind = Kind::tests;
  bool is_from_working_folder = false;  // The program gave a path relative to that.
  pid_t thread = 0;
  bool follows = true;  // A symbolic link at the path's end.
  bool needs_folder = false;
  bool opens_file = false;  // It is an open of the kind that `tests`.

  [[nodiscard]] bool executes() const { return call == SYS_execve || call == SYS_execveat; }
};

// A name that a listing is to show, though the folder lacks it.
struct AddedEntry {
  std::string path;
  std::uint64_t inode = 0;
  mode_t mode = 0;
};

// What a look-up is to find. Unless one of the first three is set, its call runs.
struct LookupAnswer {
  std::optional<long> result;
  std::optional<Status> status;
  std::optional<std::string> link_text;
  std::vector<AddedEntry> added;  // For a listing.
  bool watches_mappings = false;  // The process must show each file that it maps from now on.
};

}  // namespace tocsin::snapshot::files
