#pragma once

#include <map>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// A store through a mapping makes no call, so nothing could save somebody else's edit just before
// the job overwrites it. Instead this tells of each write to a mapped file as soon as it is over.
// `close` does not stop for the tracer either, so it tells of that too (needed_files.hpp).
// It sees only this host's calls, and none if the user has run out of inotify instances.
class EditWatch {
 public:
  // `event` is IN_MODIFY or IN_CLOSE_WRITE.
  void add(FileId id, const std::string& path, std::uint32_t event);
  void remove(FileId id, std::uint32_t event);
  // Readable when a file has had an event. It is -1 until the first `add`, and then never changes.
  [[nodiscard]] int descriptor() const { return events_.get(); }
  // The events of each file since the last call.
  [[nodiscard]] std::map<FileId, std::uint32_t> take_events();

 private:
  struct Watch {
    int number = 0;
    std::uint32_t events = 0;
  };

  Descriptor events_;
  std::map<FileId, Watch> watches_;
  std::map<int, FileId> files_;  // By the number of the watch.
};

}  // namespace tocsin::snapshot::files
