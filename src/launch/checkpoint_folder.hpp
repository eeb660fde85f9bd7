// The folder of --checkpoint-dir, which passes a protected job from one run to the next:
//
//   job          The command and the shape. A run with others is refused.
//   lock.N       Locked by the host whose first node is N, for as long as it runs.
//   run.ID       One for each run.
//   finished     The job has succeeded.
//   version-...  Checkpoints (store/folder.hpp).
//   undo         How to take the program's files back to them (snapshot/files/journal).
//
// Hosts may share it, or each have their own. These functions throw Error.
#pragma once

#include "launch/options.hpp"

namespace tocsin::launch {

// Changes nothing. Throws if the folder belongs to another job, or others could write to it.
[[nodiscard]] bool has_finished(const RunOptions& options);

// Makes the folder if need be. It stays locked while the result is open in any process.
[[nodiscard]] Descriptor claim_checkpoint_folder(const RunOptions& options, std::size_t first_node);

// Returns how many runs the folder has seen, this one included.
[[nodiscard]] std::uint16_t note_run(const std::string& folder, JobId job);

// Frees the space of a finished job's checkpoints.
void remove_checkpoints_if_finished(const std::string& folder);

}  // namespace tocsin::launch
