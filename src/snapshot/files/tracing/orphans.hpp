#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// The files that an undo has taken from their names while processes had them open. A rollback runs
// a wrapper script before the undo, and restores only the rank's descriptors. So what the script
// writes later through its own would be lost. A file that the job itself has unlinked is no orphan.
class Orphans {
 public:
  // Notes each file that `processes` have open for writing. Their changes must be held.
  // Throws Error.
  void before_undo(const std::set<pid_t>& processes);
  // Those that have lost their names since are the orphans.
  void after_undo();
  // Says why nothing may be written to `descriptor`. Empty unless it leads to an orphan.
  [[nodiscard]] std::string find(const std::string& descriptor) const;

 private:
  struct File {
    std::string path;
    Descriptor handle;  // Keeps a new file from getting the same inode.
  };

  std::map<FileId, File> open_files_;
  std::map<FileId, File> orphans_;
};

}  // namespace tocsin::snapshot::files
