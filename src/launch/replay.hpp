// Prints the output of a run's earlier jobs again. A script that runs again from its top empties
// `> table` before mpiexec skips or resumes the run, and the script's later lines need all of it.
//
//   The stream is                 It gets
//   a file                        the lines that it no longer has
//   a pipe                        everything
//   a terminal                    nothing
//
// A --step is replayed to all of these. A run with only --requeue or --if-finished skip is replayed
// just to a file that it had printed to, and that is not appended to. Such a run is often given a
// new log for each job, or `| tee -a log`. Without --requeue, a resume prints nothing again.
#pragma once

#include "launch/options.hpp"

namespace tocsin::launch {

// Whether the nodes are to keep transcripts (agent/output/transcript.hpp).
[[nodiscard]] bool needs_transcripts(const RunOptions& options);
// Whether a gap in the output makes a step fail, although its --output-dir has none.
[[nodiscard]] bool is_output_of_step_captured(const RunOptions& options);
// For a host that has claimed `folder`. A run that goes back to its start prints everything anew.
void prepare_transcripts(const std::string& folder, const RunOptions& options, bool begins_afresh);
// Has the node keep one, if any job of the run has needed that.
void keep_transcript(const agent::AgentSettings& job, std::size_t node,
                     agent::OutputForwarder& output);

// Call it before the run starts, resumes or is skipped. It sets `has_new_output`. Throws Error.
void replay_output(RunOptions& options);
// Call it once the job has printed all.
void note_end_of_output(const RunOptions& options);

// Of standard output and error, if those are files.
[[nodiscard]] std::vector<std::uint64_t> inodes_of_streams();

inline constexpr std::string_view replay_prefix = ".tocsin-printed";  // Of all its files.

}  // namespace tocsin::launch
