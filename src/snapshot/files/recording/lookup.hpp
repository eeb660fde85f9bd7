#pragma once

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
  };

  std::string path;  // Absolute, with its symbolic links.
  long call = 0;     // The system call's number.
  Kind kind = Kind::tests;
  bool is_from_working_folder = false;  // The program gave a path relative to that.
  pid_t thread = 0;
  bool follows = true;  // A symbolic link at the path's end.
};

// What a look-up is to find. Unless one of the first two is set, its call runs.
struct LookupAnswer {
  std::optional<long> result;
  std::optional<Status> status;
  std::vector<std::string> added_files;  // For a listing.
};

}  // namespace tocsin::snapshot::files
