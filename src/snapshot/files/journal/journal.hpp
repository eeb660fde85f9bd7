#pragma once

#include <map>
#include <set>

#include "base/error.hpp"
#include "snapshot/files/journal/journal_folder.hpp"
#include "snapshot/files/journal/log.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/journal/write_log.hpp"

namespace tocsin::snapshot::files {

// A hidden folder with the undo records of one file system. It is on that file system, so a record
// outlives a node, or a loss of power, exactly when its file does, and every node that can change
// the file can read the record. Its members throw Error.
//
//   name.NAME                Repeats the folder's own name.
//   clock                    Its length is the time, by which all nodes' records are ordered.
//   writer.WRITER            Empty until that node is fenced.
//                            If the disk is local to that node, it is executable, and is locked
//                            while that node's tracer lives.
//   awake.WRITER.HOST        On a file server: calls of that node may still be on their way.
//   logged.VERSION.WRITER.N  If durable: that log has been begun, and not undone.
//   place.WRITER             If durable, the name that this folder had for that node.
//   home.WRITER              This is that node's home journal.
//   other.*, used.*          In a home journal, the list of all (listing.hpp).
//   reads.JOB-NODE/          In a home journal, what that node has read (recording/read_log.hpp).
//   saved.*, origin.*, active.*, renamed  In a durable home journal (run_marks.hpp).
//   begun, batch.*, written.*, awaited/, VERSION/held.*  In a home journal (releases.hpp).
//   listed.HASH              In a durable home journal (noted_folders.hpp).
//   VERSION/log.WRITER.N     What that node changed after that version.
//   VERSION/writes.WRITER.N  The hashes of what it has written (write_log.hpp).
//   VERSION/writes-laneK.WRITER.N  The newest of them, as a rank has noted them (lane_file.hpp).
//   VERSION/size.WRITER.N    How much of its log has been synced.
//   VERSION/kept.INODE       A hard link to a file that was removed.
//   VERSION/kept.WRITER.N    A copy of one that still had another name.
//   VERSION/arrival.*        The node that has last moved a file to a name
//   (recording/vacancies.hpp). VERSION/undone.WRITER.ROUND  The paths that an undo has changed, for
//   nodes that cache them. VERSION/renewed-*, sampled-*, touched-*, remade-*, reordered-*
//                            The files with a new inode or ctime (undo/renewals.hpp).
//   kept/                    What undos could not prove to be the job's (undo/kept_folder.hpp).
//   earlier/                 The results that they have destroyed (undo/earlier_results.hpp).
//   ctimes                   What files had before any undo touched them (undo/renewals.hpp).
//   orders                   Of the folders that undos have shuffled (undo/folder_orders.hpp).
//   left/KEY                 A folder that an undo has left in place (left_folders.hpp).
//   oldest.VERSION           The records before that version are gone.
//   waived.VERSION           The user has put the files back to that version (undo/undo.hpp).
//   absent.WRITER            That writer has been fenced here without having opened this journal.
//   passage.WRITER/          Its renames and removals go through here (tracer/fenced_calls.hpp).
//   made/NODE.KEY            On a host's own disk, an entry that the job has there (ledger.hpp).
//   claim.JOB.ROUND          Whoever creates it does that round's undo. Others are for its
//                            rehearsal, and for the lead of its shares (undo/sharing.hpp).
//   progress.WRITER.ROUND    How far an undo has come.
//   joint.*                  The folders that several shares change (undo/joint_folders.hpp).
//   locks.JOB/               See recording/name_locks.hpp.
//
// No tracer ever blocks on another, since that one may be frozen.
class Journal {
 public:
  Journal(JournalFolder folder, std::string writer, bool durable);

  // These are JournalFolder's. Paths that other members return are under `path()`.
  [[nodiscard]] const std::string& folder() const { return folder_.name(); }
  [[nodiscard]] std::string path() const { return folder_.path(); }
  [[nodiscard]] std::string path(std::string_view entry) const { return folder_.path(entry); }
  [[nodiscard]] std::string reach(const std::string& named) const { return folder_.reach(named); }
  [[nodiscard]] std::string name_of(const std::string& path) const { return folder_.name_of(path); }
  [[nodiscard]] bool is_at(const std::string& place) const { return folder_.is_at(place); }
  void remove() const { folder_.remove(); }

  [[nodiscard]] const std::string& writer() const { return writer_; }
  [[nodiscard]] Caching caching() const { return caching_; }
  [[nodiscard]] bool is_networked() const { return caching_ != Caching::none; }
  [[nodiscard]] bool is_durable() const { return durable_; }
  // Whether a write has to be synced in order to outlive this node.
  [[nodiscard]] bool is_synchronous() const { return is_networked() || durable_; }
  // While it is true that the job has no other host, most ticks leave the clock's file alone.
  void set_alone(bool is_alone) { is_alone_ = is_alone; }
  // While true, no other node has changed a name in the folders of this node's calls since its last
  // tick. The record of a new name then depends on no later record, and needs no tick.
  void set_exclusive(bool is_exclusive) { is_exclusive_ = is_exclusive; }

  // Commits and closes the log. Later records come after `version`.
  void start_log(std::uint64_t version);
  // For a change that may go ahead after the next commit. The record gets its time only then, so
  // the records of one commit share a tick of the clock.
  void append(Entry entry, std::uint64_t call = 0);
  // For what has already happened, and needs no place among the records of other nodes.
  void append_outcome(Entry entry, std::uint64_t call = 0);
  // Whether `append` has been called since the last commit that succeeded.
  [[nodiscard]] bool awaits_commit() const { return awaits_commit_; }
  // Of the last record.
  [[nodiscard]] std::uint64_t time() const { return time_; }
  // For the bursts in the current log, which must have a record.
  [[nodiscard]] WriteLog& writes();
  [[nodiscard]] const std::string& log_path() const { return log_.value().path(); }
  // After this the recorded changes may go ahead. It fails if this node is fenced.
  void commit();
  void commit(LogWriter& log) const;
  // How long the last commit of records has taken.
  [[nodiscard]] Duration commit_time() const { return commit_time_; }
  // After this a write may go ahead whose hashes are in `writes()`. Most need no sync.
  void commit_write();
  // Lets other hosts read the outcomes. No change waits for those, so the fence does not matter.
  void sync_outcomes();
  // Records are undone on the assumption that all calls by path before the last turn happened. So
  // a durable journal syncs this folder before its next commit. But a new file or folder that is
  // lost misleads only the undo of a later call on it. So if the folder `has_only_grown` by one,
  // and no other node can make that call, the sync waits for `sync_folders` or a checkpoint.
  void on_folder_changed(const std::string& folder, bool has_only_grown);
  void sync_folders();
  // The checkpoint with that version has synced all that came before it.
  void on_synced(std::uint64_t version);
  // Gives the file behind `handle` a name in the journal, for a record, if the file system can.
  [[nodiscard]] std::optional<std::string> keep(int handle, std::uint64_t inode,
                                                bool may_be_open = true);
  // The files that it has so named since the last call, and that may be open.
  [[nodiscard]] std::set<FileId> take_linked() { return std::exchange(linked_, {}); }
  // For an entry that goes with the current version.
  [[nodiscard]] std::string path_in_version(std::string_view entry);
  // For a new file in the journal, which goes with the current version.
  [[nodiscard]] std::string path_for_copy();

  // Makes this node's passage. Commit before using it: it must never be made again behind the
  // fence.
  void make_passage();
  [[nodiscard]] std::string passage_of(const std::string& writer) const {
    return path(std::string(passage_prefix) + writer);
  }
  static constexpr std::string_view passage_prefix = "passage.";

  // Touches what a purge of old files must not take. It may run on another thread.
  void keep_young() const;
  // Throws if its disk has failed or turned read-only.
  void probe() const;
  // How far the clock that gives its files their times is ahead of this host's. Zero if that is too
  // little to measure. Empty after an error.
  [[nodiscard]] std::optional<std::int64_t> clock_lead_ns() const;
  [[nodiscard]] bool is_in_memory() const;
  void check_fence() const;
  [[nodiscard]] bool is_fenced(const std::string& writer) const;
  // From now on no commit of that writer succeeds. All its earlier ones can be read.
  void fence(const std::string& writer) const;
  // Either can be known only if this disk is local to both nodes.
  [[nodiscard]] bool is_known_to_live(const std::string& writer) const;
  [[nodiscard]] bool is_known_to_be_dead(const std::string& writer) const;
  // On a file server a call outlives its process, and a host that has gone may wake at any time. So
  // a writer has ended only once its host has had a later answer from the server. These are the
  // marks of the others, by writer.
  [[nodiscard]] std::map<std::string, std::string> awake_marks() const;
  // For a tracer that is about to exit, and has no call under way.
  void on_end() const;
  // A home journal may be moved between two jobs.
  [[nodiscard]] std::string folder_as_named_by(const std::string& writer) const;

  // Takes the versions before `version` out of the journal. `time` is one that has passed. It may
  // run on another thread, beside anything but an undo.
  void forget_before(std::uint64_t version, std::uint64_t time) const;
  [[nodiscard]] bool has_forgotten(std::uint64_t version) const;
  // For a journal that has no records since `version`, to which the files have been put back.
  void begin_again_at(std::uint64_t version) const;

  [[nodiscard]] std::vector<std::string> writers() const;
  [[nodiscard]] bool has_run_unknown_to(const Journal& home) const;
  [[nodiscard]] std::string make_version_folder(std::uint64_t version) const;
  // The logs that this node has begun in the versions from `first` on. Undos may have removed some.
  [[nodiscard]] std::vector<std::string> own_logs(std::uint64_t first) const;
  // The folders of the versions from `first` on.
  [[nodiscard]] std::vector<std::string> versions(std::uint64_t first) const;
  // The paths of the files in `folder` whose names start with `prefix`.
  [[nodiscard]] static std::vector<std::string> files_in(const std::string& folder,
                                                         std::string_view prefix);
  [[nodiscard]] static std::string kept_path(const std::string& version_folder,
                                             std::uint64_t inode);
  // The mark that shows a log to exist, even if its folder is lost.
  [[nodiscard]] static std::string mark_of(const std::string& log);
  // The file of that kind, such as "size", that belongs with a log or with another of its files.
  [[nodiscard]] static std::string sibling_of(const std::string& path, std::string_view kind);
  // The writer of the log at `path`.
  [[nodiscard]] static std::string writer_of(std::string_view path);
  [[nodiscard]] static bool is_fenced_in(const std::string& folder, const std::string& writer);
  // Whether that writer has opened the journal at `folder`, or has been fenced in it.
  [[nodiscard]] static bool has_writer(const std::string& folder, const std::string& writer);
  // Only the first, which shows that its host and this one share that disk.
  [[nodiscard]] static bool is_signed_by(const std::string& folder, const std::string& writer);

 private:
  [[nodiscard]] std::string fence_path(const std::string& writer) const;
  [[nodiscard]] std::uint64_t tick();
  void open_log();
  void write_pending();
  void note_log_size();

  JournalFolder folder_;
  std::string writer_;
  bool durable_;
  Caching caching_;
  std::uint64_t version_ = 0;
  std::vector<std::uint64_t> log_versions_;  // Of each log that this node has begun.
  std::uint64_t copy_count_ = 0;
  std::set<FileId> linked_;
  std::uint64_t time_ = 0;  // Of the last record.
  std::optional<LogWriter> log_;
  std::optional<WriteLog> writes_;
  std::vector<Record> pending_;  // These have yet to get their time, and to be written.
  std::size_t pending_old_bytes_ = 0;
  bool awaits_commit_ = false;
  bool has_passage_ = false;
  bool has_unsynced_burst_ = false;  // Of a new file. An undo needs it to find the file's hashes.
  Descriptor clock_;
  Descriptor size_note_;
  Instant size_noted_at_;
  Duration commit_time_{};
  Descriptor sign_of_life_;
  bool is_alone_ = false;
  bool is_exclusive_ = false;
  std::uint64_t clock_lease_end_ = 0;  // Until this time, the clock needs no further sync.
  std::map<std::string, std::uint64_t>
      unsynced_;  // Folders, with the version of their last change.
  bool must_sync_folders_ = false;
};

}  // namespace tocsin::snapshot::files
