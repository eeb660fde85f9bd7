#pragma once

#include <map>
#include <memory>
#include <ranges>
#include <set>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/block_checksums.hpp"
#include "snapshot/files/recording/changed_ranges.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/undo/forecast.hpp"

namespace tocsin::snapshot::files {

// How a checkpoint left one file that the job has written.
struct OutputState {
  enum class Use : std::uint8_t {
    closed,
    appending,
    writing,
    changed,  // It is closed, and was found changed when the job resumed. This is its old state.
    removed,  // The job has removed or renamed it, or this folder. Older states of it are void.
  };

  std::string path;
  std::string journal;
  std::string writer;
  Use use = Use::closed;
  Stamp stamp;
  Attributes attributes;
  BlockChecksums checksums;  // Of the blocks that this writer has read.
  // The logical nodes that have used it. A host that has taken over another's ranks saves one list,
  // and they may be apart again when the job resumes. Empty stands for all of that host's.
  std::vector<NodeId> nodes;
  // The checkpoint at which it was last looked at. Another host may have a newer state of the file.
  std::uint64_t version = 0;
  bool was_gone = false;  // For `changed`: there was no file at all.
  // A file that still has this inode and ctime need not be read.
  std::uint64_t inode = 0;
  std::int64_t changed_ns = 0;
  bool is_written = false;  // Otherwise this writer has changed only its names or attributes.
  // Not stored. In a restore: the checksums of all of the file's writers.
  std::shared_ptr<const BlockChecksums> all_checksums;

  [[nodiscard]] bool is_open() const { return use == Use::appending || use == Use::writing; }
  static auto fields(auto& self) {
    return std::tie(self.path, self.journal, self.writer, self.use, self.stamp, self.attributes,
                    self.checksums, self.nodes, self.version, self.was_gone, self.inode,
                    self.changed_ns, self.is_written);
  }
};

// Keeps a job from resuming over files that are not the ones that its checkpoint stands on. The
// journal cannot tell, since it knows only what was changed after the checkpoint.
//
// A checkpoint holds the state of every output that is still there. A job that resumes compares
// them as the undo will leave them, and again once that is done:
//
//   changed or gone, and open or its journal is gone    the job ends
//   changed or gone, and closed                         a warning. The job ends only if it opens
//                                                       the file to go on with it, since users move
//                                                       results away
//   only added to, where the job appends                a warning
//
// All that takes the undo records for complete, which agent/protect/journal_verdict.hpp has
// decided.
class OutputStates {
  struct Known {
    OutputState state;
    bool is_stale = true;       // The job has changed it since its checksums were taken.
    bool has_new_name = false;  // By a link or a rename, since the last cut.
    bool predates_job = false;  // Until this host first changed it. No host may have read it.
    bool was_there = false;  // Before the first of those changes, so other hosts may have noted it.
    std::uint64_t inode = 0;     // Zero if it has not been looked at since a restore.
    std::uint64_t own_size = 0;  // On a file server: this host has written all bytes below it.
    std::set<pid_t> families;    // That have used it since the last cut.
  };

  // A closed output that is not as the job left it. Any host may be the next to open it.
  struct Doubt {
    OutputState state;
    std::optional<Status> found;  // Once the file differs from this too, the job has replaced it.
    bool is_own = false;  // Otherwise its ranks run on another host, which may have the file.

    [[nodiscard]] bool is_about(const std::optional<Status>& file) const;
  };

 public:
  OutputStates(const Journals& journals, const Settings& settings);

  void on_change(const Journal& journal, const std::string& path);
  // The file has been mapped for writing, so neither a call nor its time may show a change.
  void on_stores(const std::string& path);
  // `family` is its first process.
  void on_used(const std::string& path, pid_t family);
  void on_rename(const std::string& from, const std::string& to);
  void on_new_name(const std::string& path);
  // Throws Error if the job would go on with a file that has been changed.
  void before_open(const change::Open& open);
  // After a restore: the scratch files of this host's ranks that have gone. No user moves those
  // away, so the job must not miss them (staged_view.hpp).
  [[nodiscard]] std::vector<OutputState> cleaned() const;
  void on_cleaned_removed(const std::string& path) { doubts_.erase(path); }
  // A restore has taken the file off this disk, since its node now has it on another host's.
  void on_taken_away(const std::string& path);

  [[nodiscard]] auto all() const {
    return known_ | std::views::values | std::views::transform(&Known::state);
  }
  [[nodiscard]] bool knows(const std::string& path) const { return known_.contains(path); }
  void before_save(std::map<FileId, ChangedRanges> changed) { changed_ = std::move(changed); }
  // Between that and `save`: whether this host may have changed its bytes since the last cut.
  [[nodiscard]] bool may_have_written(const std::string& path) const;
  // For a checkpoint. `open_files` has the flags of each file that is open. It looks only at those,
  // and at the ones that this host has changed since the last.
  [[nodiscard]] Bytes save(const std::map<std::string, int>& open_files,
                           const std::vector<FamilyNode>& families, std::uint64_t version);
  // Of all hosts' outputs. Throws Error.
  [[nodiscard]] static std::vector<OutputState> all_in(const Refresh& refresh);
  // The journals that the outputs were written under. Throws Error.
  [[nodiscard]] static std::set<std::string> journals_of(const Refresh& refresh);
  // Before the undo. Throws Error for an output that `restore` is sure to refuse.
  void check_ahead(const Refresh& refresh, Forecast& forecast);
  // Likewise for a closed one that `before_open` would refuse, since the lost work has `read` it or
  // has written to it. By then the undo would have given up the newer checkpoints.
  void check_used_since(const Refresh& refresh, const std::set<std::string>& read,
                        Forecast& forecast) const;
  // Takes over the files of the ranks that now run here. Returns warnings. Throws Error.
  [[nodiscard]] std::vector<std::string> restore(const Refresh& refresh);

 private:
  [[nodiscard]] bool may_have_written(const Status& file) const;
  // False if there is no longer a regular file.
  [[nodiscard]] bool bring_up_to_date(Known& known, std::uint64_t version);
  void update_checksums(Known& known, const Status& status, std::uint64_t version);
  void check(const OutputState& state, std::vector<std::string>& warnings) const;
  void name_doubts(const Refresh& refresh, std::vector<std::string>& warnings) const;

  const Journals& journals_;
  Exemptions exemptions_;
  std::string writer_;
  std::int64_t started_ns_;
  std::map<FileId, ChangedRanges> changed_;  // During `save`.
  std::map<std::string, Known> known_;
  std::map<std::string, OutputState> removed_;  // A version of zero stands for the next cut.
  // During `save`: the inodes of the changed files that may have other names, and of the rest.
  std::set<std::uint64_t> linked_inodes_;
  std::set<std::uint64_t> sole_names_;
  std::map<std::string, Doubt> doubts_;  // By the path that the checkpoint has.
  bool has_doubted_inode_ = false;
  std::set<std::string> unproved_;  // From `check_ahead` to `restore`: see `may_hide_edit`.
};

}  // namespace tocsin::snapshot::files
