// A job with --checkpoint-dir keeps its home journal in the working folder, beside the files, and
// every job of one run uses the same. So the journal sees all that the run does to its files,
// whichever copy of the checkpoint folder a job was given. These marks in it say which checkpoints
// it can take the files back to, and whether it is itself a copy:
//
//   saved.VERSION           The records reach back to that checkpoint.
//   origin.WRITER           A symbolic link, which every program that copies files makes anew.
//   active.WRITER.CTIME-ID  That node has started a process, and its tracer has yet to end. The
//                           last part is the ctime and the identity of its `origin` link.
//   stopped.WRITER.CTIME-ID Takes the place of that mark at a clean stop. It is a symbolic link
//                           whose text is the time of the stop, by this file system's clock,
//                           and the length of the journal's `clock`.
//   latest.WRITER           Left at a clean stop too.
//   latest.WRITER.prunes    That node has removed an older file, and with it all earlier jobs'
//                           `latest` marks. A backup that brings one back brings the file too.
//   shared                  The last job on several hosts had this journal on all of them.
//   renamed, held.JOB.NODE  What has become of the checkpoint folder. See
//                           agent/protect/folder_watch.hpp.
//   run.JOB.HASH            Which run this is, and whose disks have it. See launch/run_journal.hpp.
//
// A copy that was made while a node was active may lack the records of changes that it has, or the
// other way round. One that was made after a clean stop is as good as the original,
// unless it has been unpacked over the files of a later run (later_files.hpp).
// See journal/undo-records-beside-files.md.
#pragma once

#include <functional>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/journal/journal_state.hpp"

namespace tocsin::snapshot::files {

inline constexpr const char* renamed_mark = "renamed";

// Changes nothing. Throws Error.
[[nodiscard]] JournalState inspect_journal(const std::string& folder);
[[nodiscard]] bool lies_beside_shared_journal(const std::string& folder);

// What the marks show of a backup that has been put back since the last job began.
struct Restoration {
  // If it was unpacked over the journal of a later job: a mark which that job has left.
  std::string later_mark;
  // If the journal is a copy from a clean stop: the time from the stop until the copy was made.
  std::optional<TimeRange> away;
};
[[nodiscard]] Restoration find_restoration(const std::string& folder);

// One node's part in keeping the marks. Members throw Error.
class RunMarks {
 public:
  explicit RunMarks(const Journal& home) : home_(home) {}

  // A checkpoint must not be confirmed before this has returned. This and the next three may run on
  // another thread.
  void add_version(std::uint64_t version) const;
  void set_folder_renamed(bool is_renamed) const;
  void set_shared(bool is_shared) const;
  void forget_before(std::uint64_t version) const;
  // Before an undo to `version` changes any file, since no later checkpoint fits them after that.
  void forget_after(std::uint64_t version) const;
  // For when the records are dropped.
  void forget_all() const;
  // Once the job runs, removes the entries that only earlier jobs had a use for. It may run on
  // another thread.
  void forget_earlier_jobs() const;
  [[nodiscard]] bool has_version_after(std::uint64_t version) const;

  void before_first_process();
  void on_change(const std::string& path);
  void before_removal(const std::string& path);  // Or a rename.
  // The tracer is about to exit, and takes all processes with it. It does not throw.
  void on_end() const;

 private:
  void forget_if(const std::function<bool(std::uint64_t)>& is_gone) const;

  const Journal& home_;
  std::string active_mark_;  // Empty until it has been left.
  std::int64_t started_ns_ = 0;
  bool has_pruned_ = false;
  std::set<std::string> changed_folders_;
};

}  // namespace tocsin::snapshot::files
