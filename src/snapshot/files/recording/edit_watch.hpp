#pragma once

#include <map>
#include <set>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// A store through a mapping makes no call, so nothing could save somebody else's edit just before
// the job overwrites it. Instead this tells of each write to a mapped file as soon as it is over.
// It sees only this host's writes, and none if the user has run out of inotify instances.
class EditWatch {
 public:
  // `handle` may be opened with O_PATH.
  void add(FileId id, int handle);
  void remove(FileId id);
  // Readable when a file has been written. It is -1 until the first `add`, and then never changes.
  [[nodiscard]] int descriptor() const { return events_.get(); }
  // The files that have been written since the last call.
  [[nodiscard]] std::set<FileId> take_written();

 private:
  Descriptor events_;
  std::map<int, FileId> files_;  // By watch descriptor.
};

}  // namespace tocsin::snapshot::files
