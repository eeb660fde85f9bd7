// Writes under --protect-ignore have no hashes. Yet the job may make a file there and then move it
// to a watched path, from where an undo removes it. Its bytes may be destroyed only if nobody else
// has written any, as a user does who adds to the job's queue in an inbox. So this follows the
// stamp of each such file through this node's writes, from one cut to the next. It does the same
// for an older file, from which the undo takes only what the job has added.
#pragma once

#include <map>

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

class OwnIgnoredFiles {
 public:
  struct File {
    Status left;
    bool is_cached = false;      // A file server sets the time later, so only the size tells.
    std::optional<Stamp> found;  // Before this node's first write, unless it has made the file.
    unsigned calls_under_way = 0;
  };

  // The job has just put all of the contents at `path`, which has that `status`.
  void on_made(const std::string& path, const Status& status);
  // For a `file` as in changes.hpp. Pass the result on once the call has returned.
  [[nodiscard]] std::optional<FileId> before_change(const std::string& file,
                                                    const Journals& journals);
  void after_change(FileId id, const std::string& file);
  // Null unless only this node has changed the file.
  [[nodiscard]] const File* find_as_left(const Status& now) const;
  // Whether it has made the file too.
  [[nodiscard]] bool is_as_left(const Status& now) const;
  // Returns how this node has left each, unless it has met somebody else's change.
  [[nodiscard]] std::map<FileId, File> take_all();

 private:
  std::map<FileId, File> files_;
};

}  // namespace tocsin::snapshot::files
