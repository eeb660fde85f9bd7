#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/time.hpp"
#include "snapshot/files/extents.hpp"
#include "snapshot/files/recording/changed_ranges.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/edit_watch.hpp"
#include "snapshot/files/recording/grants.hpp"
#include "snapshot/files/recording/lost_writes.hpp"
#include "snapshot/files/recording/needed_files.hpp"
#include "snapshot/files/recording/removed_files.hpp"
#include "snapshot/files/recording/target.hpp"
#include "snapshot/files/recording/write_hashes.hpp"

namespace tocsin::snapshot::files {

// Records the old contents of regular files, between one cut and the next. Each byte is saved once,
// and only if the file had it when this node first changed the file. So a file that is new or only
// grows costs two small records for each burst of writes, and their hashes. Members throw Error.
class Contents {
 public:
  // A burst ends when its file has been left alone for this long.
  static constexpr Duration idle_time = 1s;

  // `on_burst` gets the path of each file at which a burst starts.
  Contents(Journals& journals, std::function<void(Journal&, const std::string& path)> on_burst);

  // From now on, the job's own writes to the launcher's output are not recorded.
  void leave_alone(const OwnFiles& own);

  struct Mapped {
    Descriptor handle;
    bool is_writable = true;
  };

  struct Writing {
    FileId id;
    std::uint64_t size = 0;  // Of a call that returns how many bytes it has written. Else zero.
    WriteHashes::Call hashed;
  };

  // Whether a write to some part of `file` would have to save old bytes first.
  [[nodiscard]] bool has_unsaved_bytes(const std::string& file) const;
  // These record what is at risk. Unless the result is empty, commit its journal, and pass it to
  // `after_write` when the call has returned, with its result if that is known.
  [[nodiscard]] std::optional<Writing> before_write(const change::Write& write);
  [[nodiscard]] std::optional<Writing> before_truncation(const change::Truncate& truncate);
  void after_write(const Writing& writing, std::optional<long> result);
  [[nodiscard]] Journal& journal_of(const Writing& writing) const {
    return *files_.at(writing.id).journal;
  }
  // Lets `process` write without stopping to the part of `file` that has no old bytes left to save.
  void grant(const std::string& file, pid_t process, image::GrantQuery& query);
  // The same for a file that `process` has just made, if it has been busy enough to have a lane.
  void grant_new(const std::string& file, pid_t process, int descriptor);
  // Before the job syncs `file`, whose bytes could otherwise outlast their hashes.
  void before_sync(const std::string& file);
  // Call it every `Grants::collect_interval` while there are grants.
  void collect_covered_writes();
  [[nodiscard]] Grants& grants() { return grants_; }
  // Saves the whole file, whose burst then lasts at least as long as the mapping. For one that is
  // read-only that is put off until some shared mapping is made writable, so that any change is
  // another's.
  void before_mapping(const change::Map& map);
  void before_unprotecting(const change::Unprotect& unprotect);
  // Saves each mapped file again that another process has written. Call it whenever that descriptor
  // is readable.
  void save_edits_of_mapped();
  [[nodiscard]] int edits_descriptor() const { return edit_watch_.descriptor(); }
  // For a write that may land anywhere, since its offset cannot be fixed.
  void save_whole(const std::string& file);
  // Saves the whole file, which is about to be removed and cannot be kept.
  void before_removal(const std::string& file);
  // Records what the file is like now, so that it can be told from somebody else's by any name.
  void identify(const std::string& file);
  [[nodiscard]] NeededFiles& needed() { return needed_; }
  [[nodiscard]] RemovedFiles& removed() { return removed_; }
  // Closes those that the job is done with. While there are any, call it at their interval, and
  // before the job lists a folder.
  void let_go_of_removed();
  // For any `path` that a call may remove or replace, even an ignored one.
  void before_losing_name(const std::string& path);
  // For a name that is about to be removed. FUSE would only hide it while the file is open here.
  void let_go_of(FileId id, const std::string& path);
  // Before a folder is removed, this waits for other nodes to let go of its files.
  void await_hidden_files(const std::string& path);
  // The job is about to reach the file by its name again, to write or remove it.
  void before_revisit(const Status& status);
  void on_created(const std::string& file);
  // From now on, an undo passes through the present contents of the file, which has that size.
  void preserve(FileId id, std::uint64_t size);
  // For a new name of a file that has contents already, as after `link`.
  void on_brought_in(const std::string& file);
  // For a file or a folder that has come to `path` from where nothing is recorded. Whatever of it
  // was mapped there can still be changed with no call.
  void on_arrived(const std::string& path);
  [[nodiscard]] bool has_unwatched_mappings() const { return !unwatched_mappings_.empty(); }
  // At a cut, with all files that processes have mapped shared, by inode.
  void review_unwatched_mappings(const std::multimap<std::uint64_t, std::string>& mapped);

  // A name of a file that `before_write` has given, for a message.
  [[nodiscard]] const std::string& path_of(FileId id) const { return files_.at(id).path; }
  // Whether this node has made the file since the cut, and has seen nobody else change it.
  [[nodiscard]] bool is_new(const Target& target);
  // Whether it has made a file with that number since the cut.
  [[nodiscard]] bool has_made(FileId id) const {
    return files_.contains(id) && files_.at(id).is_new;
  }
  // Whether `end_idle_bursts` has anything to look at.
  [[nodiscard]] bool has_bursts() const {
    return !bursting_.empty() || !unrecorded_.is_empty() || !unprobed_.empty() ||
           !needed_.is_empty();
  }
  [[nodiscard]] bool has_burst(FileId id) const { return bursting_.contains(id); }
  void end_idle_bursts(Instant now);
  // Writes back what a file server lacks of the bursts that are not idle, such as of mapped files.
  void flush_open_bursts();
  // Where this node has changed each file since the cut.
  [[nodiscard]] std::map<FileId, ChangedRanges> changed_ranges() const;
  // Also forgets what has been saved. No write may be under way. Returns a handle of each file that
  // has been mapped, by its inode.
  std::multimap<std::uint64_t, Mapped> end_all();

 private:
  struct File {
    Journal* journal = nullptr;
    std::uint64_t generation = 0;
    std::uint64_t first_size = 0;
    bool is_new = false;
    bool is_preserved = false;  // Then `first_size` and `saved` tell only of the changes since.
    bool is_checksummed = false;
    bool was_unmapped = false;      // A sweep has found no mapping of it. It is still watched.
    bool has_unsaved_edit = false;  // That watch has shown a write between two bursts.
    std::optional<std::pair<pid_t, int>> grantee;  // The process and descriptor of the last grant.
    bool is_shared = false;  // It has had several writers at once, or grants to several.
    Extents saved;
    WriteHashes hashes;

    // These are about the burst, which lasts for as long as `handle` is open.
    Descriptor handle;
    Descriptor opened;                  // See `open_to_sync`.
    std::string path;                   // At its start.
    std::set<std::string> descriptors;  // On FUSE, those that are known to reach this file.
    InodeState left;                    // By this node's last write.
    Stamp flushed;                      // On a file server, by this node's last burst.
    Instant last_write;
    bool is_mapped = false;
    bool was_mapped_earlier =
        false;  // Perhaps before the cut. Then the burst lasts until the next.
    bool has_written = false;
    unsigned interruption_count = 0;
    std::uint64_t edit_count = 0;  // Of those that have been saved while it was mapped.
    std::uint64_t bytes_under_way = 0;

    // Whether a stamp other than that of `left` ends the burst. NFS sets the time when it flushes.
    [[nodiscard]] bool is_exact() const;
    // By another node or an outsider, since this node's last write.
    [[nodiscard]] bool has_been_changed(const Status& now) const;
    // Empty if all the old bytes under `write` have been saved.
    [[nodiscard]] Extent to_save_for(Extent write) const;
    [[nodiscard]] WriteHashes::Handle held() const { return {*journal, handle.get()}; }
  };

  // Why a burst starts.
  enum class Cause {
    write,
    mapping,
    creation,  // The call that has made the file still has its name locked.
    naming,    // The file only gains or loses a name, and the burst ends at once.
  };

  enum class Occasion { change, removal, others_write };

  File* continue_burst(const std::string& file, FileId& id, Cause cause = Cause::write);
  File* start_burst(const std::string& file, FileId& id, Cause cause);
  // Takes the target's handle.
  void follow(File& file, Target& target);
  void forget_ended_mappings();
  void note_unwatched_mapping(const change::Map& map);
  void note_if_removed(const std::string& file, FileId id);
  [[nodiscard]] bool holds(FileId id) const;
  void save(FileId id, Extent extent, Occasion occasion = Occasion::change);
  static void log_old_checksum(FileId id, File& file);
  void flush(File& file);
  void probe_servers();
  void grant(FileId id, pid_t process, int descriptor, bool is_new);
  [[nodiscard]] Grants::Terms terms_of(FileId id);
  void update_grants(FileId id, Extent written);
  void after_grant(FileId id, bool is_exact, const std::optional<InodeState>& left);
  void on_covered_write(FileId id, const Written& write);
  void end_burst_if_idle(FileId id);
  void end_burst(FileId id);

  Journals& journals_;
  std::function<void(Journal&, const std::string&)> on_burst_;
  std::set<FileId> own_output_;  // What mpiexec's output is redirected to. It is not rolled back.
  std::map<FileId, File> files_;
  std::set<FileId> bursting_;
  std::size_t lasting_count_ = 0;  // Of the bursts that the last sweep could not end.
  bool is_short_of_descriptors_ = false;
  UnrecordedWrites unrecorded_;
  // With `hides_refused_writes`: the journals whose files have been flushed, each with one of
  // those.
  std::map<const Journal*, std::string> unprobed_;
  RemovedFiles removed_;
  EditWatch edit_watch_;
  NeededFiles needed_{journals_, edit_watch_};
  Grants grants_{{.on_written = std::bind_front(&Contents::on_covered_write, this),
                  .on_ended = std::bind_front(&Contents::after_grant, this)}};
  std::map<FileId, Descriptor> mapped_read_only_;
  // Files that were ignored or had no name when they were mapped, and those that seem to have been
  // unmapped. True if for writing.
  std::map<FileId, bool> unwatched_mappings_;
  // Such a file shares its cached size with whatever has its old name. See Target::is_moved.
  bool has_met_moved_file_ = false;
};

}  // namespace tocsin::snapshot::files
