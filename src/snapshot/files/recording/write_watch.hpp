#pragma once

#include <map>
#include <set>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// Tells which files a system call on this host has written to. A store through a mapping is not
// reported, so this is what sets somebody else's write apart in a file that the job has mapped.
class WriteWatch {
 public:
  // Does nothing if the user has no inotify instance or watch left.
  void add(FileId id, int handle);
  void remove(FileId id);
  // Those that have been written to since the last call.
  [[nodiscard]] std::set<FileId> take_written();

  // Readable when there are any. Negative until a file has been added.
  [[nodiscard]] int descriptor() const { return events_.get(); }

 private:
  Descriptor events_;
  std::map<int, FileId> by_watch_;
};

}  // namespace tocsin::snapshot::files
