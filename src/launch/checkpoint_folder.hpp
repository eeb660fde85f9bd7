// The folder of --checkpoint-dir, which passes a protected job from one run to the next:
//
//   .tocsin-job         The format and the build, the name of the journal, and then the shape, the
//                       variables of -x and the command. Another job is refused.
//   .tocsin-runtime     A copy of the build that began the run (upgrades/runtime.hpp).
//   .tocsin-wdir.HASH   The working folder's path.
//   .tocsin-id.HASH     The --run-id, and likewise other marks of the case (case_marks.hpp).
//   .tocsin-inherited.  The launcher's variables (case_variables.hpp).
//   .tocsin-marked-by.  Which runs have left those (agent/protect/case_marking.hpp).
//   .tocsin-stream...   The standard input of rank 0 (agent/children/input_record.hpp).
//   .tocsin-branch...   Which checkpoint each run went on from (store/folder.hpp).
//   .tocsin-finished    The job has succeeded.
//   .tocsin-lock...     Held by each node that runs (store/lock_files.hpp).
//   version-...         Checkpoints (store/folder.hpp).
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

// A run keeps the blocks of ranks that it began with, since the ranks of a block share memory. So
// they prevail over slots, which a scheduler may spread differently each time it starts the job.
void take_blocks_of_run(RunOptions& options);

// The most that this host's folder knows of the input of earlier runs.
[[nodiscard]] agent::InputDigest recorded_input(const RunOptions& options);
// Throws if standard input is another. It may wait for it.
void compare_with_recorded_input(RunOptions& options, agent::InputDigest recorded);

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

// Frees the space of a finished job's checkpoints.
void remove_checkpoints_if_finished(const agent::ProtectSettings& settings);

}  // namespace tocsin::launch
