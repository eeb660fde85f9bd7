// The folder of --checkpoint-dir, which passes a protected job from one run to the next:
//
//   .tocsin-job         The format and the build, the name of the journal, and then the shape, the
//                       variables of -x and the command. Another job is refused.
//   .tocsin-record.HASH A copy of that.
//   .tocsin-runtime     A copy of the build that began the run (upgrades/runtime.hpp).
//   .tocsin-wdir.HASH   The working folder's path.
//   .tocsin-moved-to.   The paths that it has had before.
//   .tocsin-id.HASH     The --run-id, and likewise other marks of the case (case_marks.hpp).
//   .tocsin-inherited.  The launcher's variables (case_variables.hpp).
//   .tocsin-marked-by.  Which runs have left those (agent/protect/case_marking.hpp).
//   .tocsin-stream...   The standard input of rank 0 (agent/children/input_record.hpp).
//   .tocsin-branch...   Which checkpoint each run went on from (store/disk/folder.hpp).
//   .tocsin-printed...  What the run has printed, to be printed again (steps/delivery.hpp).
//   .tocsin-step-...    A step's place in its script, and the files that it has left (steps/).
//   .tocsin-finished    The job has succeeded.
//   .tocsin-lock...     Held by each node that runs (store/disk/lock_files.hpp).
//   version-...         Checkpoints (store/disk/folder.hpp).
//   .tocsin-undo-list   Where the undo records are (snapshot/files/journal/listing.hpp). They lie
//                       beside the files, so a copy of this folder cannot miss any.
//
// Anything else there is the user's. Hosts may share the folder, or each have their own. These
// functions throw Error.
#pragma once

#include "launch/options.hpp"

namespace tocsin::launch {

// Does not return if another build of Tocsin began the folder's run and can be found: that one
// takes over, with this command line (upgrades/hand_over.hpp). Call it before any other of these.
void hand_over_to_runtime_of_run(const RunOptions& options, Words words);

// The layout and the command of the run in this host's folder, for `take_blocks_from`. Empty if the
// folder has no run.
[[nodiscard]] std::string describe_recorded_run(const RunOptions& options);
[[nodiscard]] bool has_record_of_run(const std::string& folder);
// Whether the run in this host's folder has a checkpoint there, or has finished.
[[nodiscard]] bool has_saved_anything(const RunOptions& options);
// The stamp of the checkpoint from which a resume is likely to go on, or else 0.
[[nodiscard]] std::uint64_t newest_checkpoint_in(const std::string& folder);
void make_checkpoint_folder(const std::string& path);
// Throws if a job goes on holding the open `folder`.
void await_vacant_folder(int folder, const std::string& name);

// The most that this host's folder knows of the input of earlier runs.
[[nodiscard]] agent::InputDigest recorded_input(const RunOptions& options);
// Throws if standard input is another. It may wait for it.
void compare_with_recorded_input(RunOptions& options, agent::InputDigest recorded);

// Throws if the folder exists, and others could write to it.
void check_owner_of_checkpoint_folder(const std::string& path);
// Changes nothing. Throws if the folder belongs to another job, or others could write to it.
[[nodiscard]] bool has_finished(const RunOptions& options);
// What to tell the user then.
[[nodiscard]] std::string describe_finish(const RunOptions& options);

// For the user: the variables that differ from the run's start, and are allowed to. Empty if none.
[[nodiscard]] std::string describe_allowed_variables(const RunOptions& options);

// Names the runs that have made the folder theirs.
[[nodiscard]] std::vector<std::string> runs_in_checkpoint_folder(const RunOptions& options);
// Throws if the folder holds an unfinished run, other than these. Changes nothing.
void check_no_other_run(const RunOptions& options, const std::vector<std::string>& finished_runs);

// Makes the folder if need be, checks it, and keeps it open in `options`. Call it before entering
// the working folder. The nodes lock it once their job has an id.
void claim_checkpoint_folder(RunOptions& options, std::size_t first_node);

// For a host that the job has turned down, as for its version. If it has only just made the
// folder's record, it removes that, which would otherwise hand every later attempt over to this
// build.
void withdraw_claim(const RunOptions& options);

// For a node that has joined with a folder of its own. Its host has named the undo records by what
// it inherited, which need not be as at the job's start. If it can reach those of the job, which
// have that `name`, it uses them from now on, and after a resume.
void adopt_journal_of_job(const RunOptions& options, const std::string& name,
                          agent::ProtectSettings& settings);

// The stamps of the checkpoints to which the run in `folder` can take its files back. Empty if this
// host does not see its undo records.
[[nodiscard]] std::set<std::uint64_t> versions_in_reach(const std::string& folder);

// For a job that has saved itself. The agents see to the rest of what a resume needs.
void restore_purged_runtime(const agent::ProtectSettings& settings);

// Frees the space of a finished job's checkpoints.
void remove_checkpoints_if_finished(const agent::ProtectSettings& settings);

}  // namespace tocsin::launch
