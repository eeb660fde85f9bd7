// A rollback needs each file that was open for writing at the checkpoint, and each older one that
// the job has changed since. An archiver may take it away as soon as the job has closed it, so the
// tracer logs when that is (`Usage`). A hard link would keep a file that is removed, but would show
// in its link count, and gzip refuses such a file. So the tracer holds a descriptor, on a local
// disk, and only if the file loses its name does it leave a *spare* in the journal, for
// undo/taken_files.hpp. See journal/readers-and-archivers.md.
#pragma once

#include <future>
#include <map>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/edit_watch.hpp"

namespace tocsin::snapshot::files {

// No member throws. What cannot be held, logged or copied is named by the rollback that misses it.
class NeededFiles {
 public:
  NeededFiles(Journals& journals, EditWatch& watch) : journals_(journals), watch_(watch) {}

  // Rollbacks to `version`, or to an earlier one, need the files that are held from now on.
  void start_version(std::uint64_t version);
  // `holder` has the file open for writing, or works in the folder. It may be zero.
  void hold(const std::string& path, pid_t holder);
  void let_go_of(FileId id);
  // No rollback will go to a version before this one.
  void forget_before(std::uint64_t version);
  [[nodiscard]] bool is_empty() const { return held_.empty(); }

  // Nothing is logged in a journal until the node changes something on its file system.
  void before_change(const Journal& journal, const std::string& path);
  void before_rename(const std::string& path, const std::string& to);
  // `link` is the writer's descriptor in /proc.
  void before_write(FileId id, const std::string& link);
  void note_if_closed(FileId id, int handle = -1);
  // A process that ends with status 0 is done with its files.
  void on_finished(pid_t process);
  // A file that the job opens for each line is looked at again only here. Only the burst's
  // `handle` still leads to one that has been moved on a file server.
  void after_burst(FileId id, int handle);

  // Starts to copy the closed files that have been removed.
  void review();
  // Before a rollback or the tracer's end. It also notes the files that have moved, and waits for
  // all copies.
  void leave_spares();

 private:
  struct Held {
    Descriptor file;  // Empty on a file server, whose other clients can remove an open file.
    std::string path;
    FileKey key;
    const Journal* journal = nullptr;
    std::uint64_t version = 0;
    std::set<pid_t> holders;  // Empty once it is closed.
    std::set<pid_t> writers;  // The threads that have written in this burst.
    Stamp closed_as;
  };

  [[nodiscard]] static Stamp stamp_of(const Held& held, int handle);
  void add_holder(FileId id, pid_t thread, Usage::Kind kind = Usage::Kind::reopened);
  void log(const Journal& journal, Usage use);
  void log_deferred(const Journal& journal);
  void leave_spare(Held& held, FileId id, const std::optional<std::string>& new_name);

  Journals& journals_;
  EditWatch& watch_;
  std::uint64_t version_ = 0;
  std::map<FileId, Held> held_;
  // By version, the files that have spares. The records know a file by its inode's number, so no
  // later file may get that.
  std::multimap<std::uint64_t, Descriptor> pinned_;
  std::vector<Usage> deferred_;
  std::set<const Journal*> changed_;
  std::set<std::string> logged_folders_;
  std::vector<std::future<void>> copying_;
};

}  // namespace tocsin::snapshot::files
