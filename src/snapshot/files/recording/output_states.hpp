#pragma once

#include <map>
#include <set>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/changed_ranges.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/output_pages.hpp"
#include "snapshot/files/undo/forecast.hpp"

namespace tocsin::snapshot::files {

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
// decided. A host compares only the outputs of its own ranks, and inquiry.hpp brings it what other
// hosts have noted of the ones that are in doubt.
class OutputStates {
  struct Known {
    OutputState state;
    bool is_stale = true;       // The job has changed it since its checksums were taken.
    bool has_new_name = false;  // By a link or a rename, since the last cut.
    bool predates_job = false;  // Until this host first changed it. No host may have read it.
    bool was_there = false;  // Before the first of those changes, so other hosts may have noted it.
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
  using States = std::vector<OutputState>;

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
  [[nodiscard]] States cleaned() const;
  void on_cleaned_removed(const std::string& path);
  // A restore has taken the file off this disk, since its node now has it on another host's.
  void on_taken_away(const std::string& path);

  [[nodiscard]] bool knows(const std::string& path);
  void before_save(std::map<FileId, ChangedRanges> changed) { changed_ = std::move(changed); }
  // Between that and `save`: whether this host may have changed its bytes since the last cut.
  [[nodiscard]] bool may_have_written(const std::string& path) const;
  // For a checkpoint. `open_files` has the flags of each file that is open. It looks only at those,
  // and at the ones that this host has changed since the last.
  [[nodiscard]] std::vector<OutputPages::Page> save(const std::map<std::string, int>& open_files,
                                                    const std::vector<FamilyNode>& families,
                                                    std::uint64_t version);

  // The rest are the steps of a restore, and throw Error.

  // `pages` are of the hosts that had the `nodes` which now run here. At a rollback, the pages that
  // this host still has are not looked at.
  void expect(const std::vector<Bytes>& pages, const std::vector<NodeId>& nodes, bool resumes);
  // Visits this host's states. Some may be outdated.
  void for_each(const std::function<void(const OutputState&)>& visit) const;
  // Those of them that have one of the keys.
  [[nodiscard]] States find(const std::set<OutputKey>& keys) const;
  // Those whose files have another inode or ctime by now, or have gone.
  [[nodiscard]] States find_touched();
  // Takes in a state of another host.
  void learn(const OutputState& state);
  // The closed outputs of this host's ranks that differ from all that has been learned of them.
  [[nodiscard]] States find_doubts();
  // The states that still hold: all that were learned or touched, and those with one of the keys.
  [[nodiscard]] States select(const std::set<OutputKey>& keys) const;
  // The journals that this host's outputs were written under.
  [[nodiscard]] const std::set<std::string>& journals_used() const { return expected_.journals; }
  // Before the undo. Refuses an output that `restore` is sure to refuse.
  void check_ahead(Forecast& forecast);
  // Likewise a closed one that `before_open` would refuse, since the lost work has `read` it or
  // has written to it. By then the undo would have given up the newer checkpoints.
  void check_used_since(const std::set<std::string>& read, Forecast& forecast);
  // Takes over the files of the ranks that now run here. Returns warnings.
  [[nodiscard]] std::vector<std::string> restore(std::span<const image::Renewal> renewals);

 private:
  using StatesByPath = std::multimap<std::string_view, const OutputState*>;

  // From `expect` to `restore`.
  struct Expected {
    bool is_due = false;
    bool resumes = false;
    std::set<std::string> journals;
    OutputPages unsettled;  // The states that need a closer look, with the others in their pages.
    std::set<Bytes> learned;
    std::set<std::string> unproved;  // See `may_hide_edit`.
    // By path and writer: the inode and the ctime with which a file was found to be as it was left.
    std::map<std::pair<std::string, std::string>, std::pair<std::uint64_t, std::int64_t>> proved;
  };

  // Moves the pages with that key to `known_`, `removed_` and `doubts_`.
  void unpack(OutputKey key);
  void unsettle(OutputKey key) { expected_.unsettled.add(settled_.take(key)); }
  // The states that may outdate one of that file: of its names, and of the folders above it.
  void unsettle_around(std::string path, std::uint64_t inode);
  [[nodiscard]] bool is_own(const OutputState& state) const;
  // The unsettled and the learned ones that still hold. The first so many are this host's own.
  [[nodiscard]] std::pair<States, std::size_t> resolve() const;
  [[nodiscard]] bool has_changed(const StatesByPath& by_path, const OutputState& state);
  void take_over(OutputState state, bool differs);
  [[nodiscard]] bool may_have_written(const Status& file) const;
  // False if there is no longer a regular file.
  [[nodiscard]] bool bring_up_to_date(Known& known, std::uint64_t version);
  void update_checksums(Known& known, const Status& status, std::uint64_t version);
  void check(const OutputState& state, std::vector<std::string>& warnings) const;
  void name_doubts(std::vector<std::string>& warnings) const;

  const Journals& journals_;
  Exemptions exemptions_;
  std::string writer_;
  std::int64_t started_ns_;
  std::map<FileId, ChangedRanges> changed_;  // During `save`.
  std::vector<NodeId> nodes_;                // That ran here at the last restore.
  OutputPages settled_;  // The closed and the removed outputs that the job has left alone of late.
  std::map<std::string, Known> known_;
  std::map<std::string, OutputState> removed_;  // A version of zero stands for the next cut.
  // During `save`: the inodes of the changed files that may have other names, and of the rest.
  std::set<std::uint64_t> linked_inodes_;
  std::set<std::uint64_t> sole_names_;
  std::map<std::string, Doubt> doubts_;  // By the path that the checkpoint has.
  OutputPages missed_;                   // From a cut on, the doubts about files that have gone.
  bool has_doubted_inode_ = false;
  Expected expected_;
};

}  // namespace tocsin::snapshot::files
