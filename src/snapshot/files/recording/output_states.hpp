#pragma once

#include <map>
#include <ranges>
#include <set>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/journal/run_register.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/undo/forecast.hpp"

namespace tocsin::snapshot::files {

// How a checkpoint left one file that the job has written.
struct OutputState {
  enum class Use : std::uint8_t {
    closed,
    appending,
    writing,
    changed,  // It is closed, and was found changed when the job resumed. This is its old state.
  };

  std::string path;
  std::string journal;
  std::string writer;
  Use use = Use::closed;
  Stamp stamp;
  std::uint64_t fingerprint = 0;
  // The logical nodes that have used it. A host that has taken over another's ranks saves one list,
  // and they may be apart again when the job resumes. Empty stands for all of that host's.
  std::vector<NodeId> nodes;

  static auto fields(auto& self) {
    return std::tie(self.path, self.journal, self.writer, self.use, self.stamp, self.fingerprint,
                    self.nodes);
  }
};

// Keeps a job from resuming over files that are not the ones that its checkpoint stands on. The
// journal cannot tell, since it knows only what was changed after the checkpoint.
//
// A checkpoint holds the state of every output that is still there. A job that resumes compares
// them as the undo will leave them, and again once that is done:
//
//   changed or gone, and open or its journal is gone    the job ends
//   changed or gone, and closed                         the job ends only if it opens the file to
//                                                       go on with it, since users move results
//                                                       away
//   only added to, where the job appends                a warning
//
// All that takes the undo records for complete. They are, if the checkpoint folder is no copy and
// the register of runs vouches for it. Otherwise the time since the checkpoint is *unrecorded*, and
// the job builds on nothing that was written then, since that may be its own work.
//
// But a program also learns from which files there are, and no call of that kind is trapped. So it
// takes the user's word to resume at all if a run, or part of one, is missing from the records, or
// if they were copied from a run that had not ended.
class OutputStates {
  struct Known {
    OutputState state;
    bool is_stale = true;      // The job has changed it since its fingerprint was taken.
    std::set<pid_t> families;  // That have used it since the last cut.
  };

  // A closed output that is not as the job left it. Any host may be the next to open it.
  struct Doubt {
    OutputState state;
    std::optional<Status> found;  // Once the file differs from this too, the job has replaced it.

    [[nodiscard]] bool is_about(const std::optional<Status>& file) const;
  };

 public:
  OutputStates(const Journals& journals, const Settings& settings);

  void on_change(const Journal& journal, const std::string& path);
  // `family` is its first process.
  void on_used(const std::string& path, pid_t family);
  void on_rename(const std::string& from, const std::string& to);
  void on_new_journal(const NewJournal& made) const { register_.list(made.entries); }
  void on_home_commit(Journal::Reach reach) { register_.note_reach(reach); }
  // Throws Error if the job would go on with a file that has been changed.
  void before_open(const change::Open& open);
  // The same for a call that writes through that descriptor in /proc.
  void before_write(const std::string& descriptor) const;
  // The same for one that truncates, renames or removes the file.
  void before_replacing(const std::string& file) const;
  // The same for one that gives the file another name, or one more.
  void before_naming(const std::string& path) const;
  [[nodiscard]] const RunRegister& run_register() const { return register_; }

  [[nodiscard]] auto all() const {
    return known_ | std::views::values | std::views::transform(&Known::state);
  }
  [[nodiscard]] bool knows(const std::string& path) const { return known_.contains(path); }
  // For a checkpoint. `open_files` has the flags of each file that is open.
  [[nodiscard]] Bytes save(const std::map<std::string, int>& open_files,
                           const std::vector<FamilyNode>& families);
  // The entries of the journals that the job has begun to use since `save` gave this. Throws Error.
  [[nodiscard]] static std::vector<ListEntry> journals_since(const Bytes& saved);
  // The job is about to run, afresh or from a checkpoint that it has accepted.
  void on_run_begun();
  // Before the job resumes from `version`, which holds this. Throws Error, as told above.
  void check_no_lost_run(const Bytes& saved, std::uint64_t version);
  // Of all hosts' outputs. Throws Error.
  [[nodiscard]] static std::set<std::string> paths_of(const Refresh& refresh);
  // The journals that the outputs were written under. Throws Error.
  [[nodiscard]] static std::set<std::string> journals_of(const Refresh& refresh);
  // Before the undo. Throws Error for an output that `restore` is sure to refuse.
  void check_ahead(const Refresh& refresh, Forecast& forecast) const;
  // Takes over the files of the ranks that now run here. Returns warnings. Throws Error.
  [[nodiscard]] std::vector<std::string> restore(const Refresh& refresh);

 private:
  [[nodiscard]] static bool bring_up_to_date(Known& known);
  [[nodiscard]] std::vector<TimeRange> unrecorded_times(const Refresh& refresh) const;
  [[nodiscard]] std::optional<TimeRange> unrecorded_time_before_run(const Refresh& refresh) const;
  [[nodiscard]] bool is_unlisted(const std::string& path) const;
  [[nodiscard]] const TimeRange* gap_of(const std::string& path) const;
  void check_not_written_later(const std::string& path) const;
  void check(const OutputState& state, std::vector<std::string>& warnings) const;

  const Journals& journals_;
  std::string home_;
  RunRegister register_;
  std::string writer_;
  std::int64_t mark_changed_ns_;
  std::uint64_t home_identity_;
  bool signs_other_registers_;
  bool has_checked_runs_ = false;
  bool lacks_records_ = false;  // That the register knows of.
  std::map<std::string, Known> known_;
  std::map<std::string, Doubt> doubts_;  // By the path that the checkpoint has.
  bool has_doubted_inode_ = false;
  // For each run that began with doubtful records: from its checkpoint until it began.
  std::vector<TimeRange> unrecorded_;
  // Files last written in such a time, which the job has opened as they were. Each is an input that
  // the user has changed, unless the job goes on to change it too.
  std::set<std::string> doubtful_inputs_;
};

}  // namespace tocsin::snapshot::files
