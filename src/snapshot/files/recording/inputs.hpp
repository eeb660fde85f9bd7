#pragma once

#include <chrono>
#include <map>
#include <set>
#include <span>

#include "snapshot/files/recording/absences.hpp"
#include "snapshot/files/recording/additions.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/held_file.hpp"
#include "snapshot/files/recording/input_listings.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/recording/owned_paths.hpp"
#include "snapshot/files/recording/read_log.hpp"
#include "snapshot/files/recording/staged_entries.hpp"

namespace tocsin::snapshot::files {

// Notes the edition of each file that this host's logical nodes read, for their checkpoints.
// input_checks.hpp compares the notes at a restore, and lost_work.hpp those since the checkpoint.
//
// On a disk where a node is a guest (disks.hpp), it may read only a file that it has made, or a
// copy of one that it has read before it moved, or that was staged on its first host. That is
// checked here, at each open.
//
// Programs and libraries are left out, since they have checks of their own.
class Inputs {
 public:
  Inputs(Journals& journals, const Exemptions& exemptions, const Residents& residents,
         const OwnedPaths& owned, const StagedEntries& staged, ReadLog& log,
         std::function<void(Reread)> on_reread)
      : journals_(journals),
        exemptions_(exemptions),
        residents_(residents),
        owned_(owned),
        staged_(staged),
        log_(log),
        on_reread_(std::move(on_reread)) {}

  // For each call of `node` that has yet to run. Throws Error if it must not.
  void before(const change::Change& change, NodeId node);
  void note_links(const Lookup& lookup, NodeId node);
  // What the call misses or lists. `rank` is the first process of the rank that the caller belongs
  // to.
  void note_outcome(const Lookup& lookup, NodeId node, pid_t rank);
  // Whether a node that began on the disk of `node` has read a file at or under `path`.
  [[nodiscard]] bool has_read_in(const std::string& path, NodeId node) const;
  // The call may leave the bytes as they are, so the file stays an input until a cut shows
  // otherwise.
  void on_changed_by_job(const std::string& path);

  // A checkpoint takes these steps in order. Only the first needs the processes to be parked.
  // `may_have_written` says whether this host may have changed the bytes of a file in this version.
  // It is null if the job cannot be resumed, and so has no use for inputs that it has touched.
  void cut(std::uint64_t version, std::span<const HeldFile> held,
           const std::function<bool(const std::string&)>& may_have_written);
  // The inputs that lack a checksum. Reading them is left to another thread.
  [[nodiscard]] std::vector<InputReading> unread() const;
  void on_read(std::span<const InputReading> readings);
  void save(NodeRecord& record) const;

  // Before a rollback: adds what `node` has opened on another host since the checkpoint.
  void adopt(std::span<const ReadLog::Note> notes, NodeId node);
  // The inputs that `node` has opened since `version`, as this host remembers them. With
  // `is_thorough`, all of the run's inputs, each of which counts as older.
  [[nodiscard]] std::vector<ReadLog::Note> notes_since(std::uint64_t version, NodeId node,
                                                       NodeId host, bool is_thorough) const;
  // Replaces all that is known. The open inputs have been checked.
  void restore(std::uint64_t version, std::span<const NodeRecord> records);
  // At a resume. Rollbacks to later checkpoints keep these.
  void watch(std::vector<Addition> additions) { additions_ = std::move(additions); }
  // At the job's end: one of them that the run has not shown to be harmless.
  [[nodiscard]] std::optional<std::string> find_missed() const;

 private:
  struct Entry {
    Input input;
    image::FileChecksum progress;            // Towards the checksum of a large file.
    std::optional<std::uint64_t> opened_in;  // The newest version after which a process opened it.
    bool is_older = false;                   // It was there when that version began.
    bool is_code = false;
    bool is_of_this_disk = true;  // False while a guest has yet to open it on this host.
    bool is_read_back = false;    // This host had changed it in this version, before it read it.
    std::optional<Input> before_update;  // While `input` is `updated`: what the job had read.
  };
  struct AliasEntry {
    Alias alias;
    std::optional<std::uint64_t> opened_in;
  };
  using Key = std::pair<std::string, NodeId>;

  [[nodiscard]] bool has_cleared(const Addition& addition) const;
  void before_reading(const std::string& path, NodeId node);
  void check_guest(const std::string& path, NodeId node) const;
  void note_opened(const std::string& path, NodeId node);
  [[nodiscard]] Input describe(const std::string& path, image::FileEdition edition, int file);
  bool log_opened(const Input& input, NodeId node);
  bool note_seen(const std::string& path, const Status& found, NodeId node);
  // For a time of the file at `path`. Empty if that file system's clock is not known.
  [[nodiscard]] std::optional<bool> is_before_version(std::int64_t time_ns,
                                                      const std::string& path);
  void note_relabelled(const change::Change& change, NodeId node);
  void note_reread(const Input& input, NodeId node);
  void note_alias(Alias alias, NodeId node);
  void note_made_name(const change::Change& change);
  void note_held(const HeldFile& held);
  void note_read_back(const std::string& path, NodeId node);
  void note_one_alias(Alias alias, NodeId node);
  void before_rename(const change::Rename& rename);
  static void touch(Entry& entry);
  void drop_changed(const std::function<bool(const std::string&)>& may_have_written);

  Journals& journals_;
  const Exemptions& exemptions_;
  const Residents& residents_;
  const OwnedPaths& owned_;
  const StagedEntries& staged_;
  ReadLog& log_;
  std::function<void(Reread)> on_reread_;
  std::map<std::string, std::uint64_t> reread_;  // With the version in which each was reported.
  Absences absences_;
  std::vector<Addition> additions_;
  InputListings listings_;
  std::uint64_t version_ = 0;
  std::chrono::system_clock::time_point version_began_ = std::chrono::system_clock::now();
  std::uint64_t budget_ = 0;  // The bytes that `note_opened` may still read in this version.
  std::map<Key, Entry> entries_;
  std::map<Key, Entry> before_rollbacks_;  // A rollback may fail before it has any records.
  std::map<Key, Entry> at_cut_;            // As the checkpoint that is being taken will have them.
  // The paths that this host has changed in this version, or earlier if it has held them since.
  std::set<std::string> changed_;
  // Those of them at which it has only given an older file a name or a mode, and not yet read it.
  std::set<std::string> relabelled_;
  std::map<const Journal*, std::optional<std::int64_t>> clock_leads_;  // Measured in this version.
  // What a node has read on another host's own disk, after the last checkpoint that it had there.
  std::map<Key, Input> read_elsewhere_;
  std::map<Key, AliasEntry> aliases_;
  std::map<Key, AliasEntry> aliases_at_cut_;
  // Paths with symbolic links that a node has resolved, by their real paths. See `note_links`.
  std::map<Key, std::map<std::string, std::uint64_t>> resolved_;  // Each with its version.
  std::string working_folder_ = resolve_path(".");
  std::map<std::string, std::string> link_sources_;  // By the hard links that this host has made.
  std::map<std::string, bool> made_names_;           // With `MadeName::diverts`.
  std::map<std::string, bool> new_names_;  // Those of this version, which may have gone again.
};

}  // namespace tocsin::snapshot::files
