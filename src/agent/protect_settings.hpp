#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "snapshot/files/journal/journal_state.hpp"

namespace tocsin::agent {

// The exit status of a job that has saved itself to disk, and can go on in another.
inline constexpr int saved_status = 85;
// This file in the checkpoint folder says that the job has succeeded.
inline constexpr const char* finished_mark = ".tocsin-finished";
// This one says that the latest run has stopped at its last checkpoint, and so printed nothing
// after it.
inline constexpr const char* stopped_mark = ".tocsin-stopped";
// A note whose name begins so names a job. It tells a launcher with --readmit, which may not have
// heard it, that this job is over and that the machines were not the cause.
inline constexpr const char* ended_prefix = ".tocsin-ended.";
[[nodiscard]] inline std::string name_in_notes(JobId job) {
  return std::to_string(static_cast<std::uint64_t>(job));
}
// This one holds the run's totals (protect/accounts.hpp).
inline constexpr const char* accounts_record = ".tocsin-accounts";
// Each file whose name begins so holds the path of a working folder of the run.
inline constexpr const char* working_folder_prefix = ".tocsin-wdir.";
// Begins the names of `journal_notes` in the home journal.
inline constexpr const char* journal_note_prefix = "run.";
// launch/checkpoint_folder.hpp says what these two hold.
inline constexpr const char* job_record = ".tocsin-job";
inline constexpr const char* runtime_copy_name = ".tocsin-runtime";

class AllocationEnd;

// How `mpiexec --protect` checkpoints a job.
struct ProtectSettings {
  std::optional<Duration> interval;        // Empty means that it follows the measured cost.
  std::vector<std::string> ignored_paths;  // Files at or under these are not rolled back.
  std::vector<std::string> same_paths;     // Inputs at or under these count as unchanged.
  // Saves the space of the bytes that a rollback keeps because they may be somebody else's. It is
  // off because they are then lost: set it if only the job writes its files.
  // journal/proving-whose-bytes.md.
  bool discards = false;
  std::string folder;  // Absolute. Empty if checkpoints stay in memory.
  // A path to that folder through the launcher's descriptor, which no rename can lead elsewhere.
  std::string checked_folder;
  std::string record;                   // The text of its `job_record`.
  std::vector<std::string> case_marks;  // To leave there; see protect/case_marking.hpp.
  std::string variables_prefix;         // Likewise, a note of what the launcher has inherited.
  std::string variables;
  std::string working_folder;  // Likewise, by its real path.
  std::set<std::string> markers_at_launch;
  std::vector<std::byte> accounts;  // What `accounts_record` held at the launch.
  // Bit N says that the run began with another output on descriptor N, as by `3>>other`.
  std::uint16_t replaced_outputs = 0;
  std::vector<std::uint64_t> printed_to;  // The inodes of the launcher's output and errors.
  std::vector<std::string> own_paths;     // These two are as in snapshot::files::OwnFiles.
  std::string output_folder;
  // A step's standard output holds just what was printed before the checkpoint with this stamp.
  std::optional<std::uint64_t> replayed_until;
  // The path of the home journal, and what the launcher has found there and in the folder. See
  // protect/journal_verdict.hpp.
  std::string journal;
  snapshot::files::JournalState journal_state;
  std::vector<std::string> journal_notes;  // To leave there; see launch/run_journal.hpp.
  bool has_begun = false;
  // If `folder` is new: another host on whose own disk the run's last job has saved it, if any, and
  // whether it has done so on this disk.
  std::string saved_on;
  bool was_saved_here = false;
  std::string renamed_to;  // Set if `folder` is new, and the run's own has been found there.
  // Wins back the speed that one slow host takes from the job. It is off because uneven work then
  // costs a spare: set it on a cluster whose hosts do slow down. journal/hung-and-slow-jobs.md.
  bool replaces_slow_hosts = false;
  // Lets a run resume on files that were restaged without their undo records. It is off because
  // files from another time give a wrong answer: set it if they are known to be the checkpoint's.
  // journal/undo-records-beside-files.md.
  bool adopts_files = false;
  bool launcher_resumes = false;  // If the hosts end the job, --readmit starts it from `folder`.
  bool is_restart = false;        // --readmit has started this job, and nobody has typed a command.
  bool was_stopped = false;       // The folder had `stopped_mark` at the launch.
  std::shared_ptr<const AllocationEnd> allocation_end;  // Null unless it runs under Slurm.
};

// Whether the run is to go on once the hosts that had notice are back. Slurm gives none back.
[[nodiscard]] inline bool outlasts_notices(const ProtectSettings& settings) {
  return settings.launcher_resumes && !settings.allocation_end;
}

}  // namespace tocsin::agent
