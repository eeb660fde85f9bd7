// A job script of several steps. Each is a protected run of its own, `mpiexec --step FOLDER`. A
// script that is stopped anywhere, and runs again from its top, is to leave the same bytes as its
// plain commands would in one run, or else to be refused before it changes more.
//
//   record.hpp      What each step writes down, when it happens
//   verdict.hpp     Whether to run, resume, skip or refuse a step, by those records
//   arguments.hpp   Which other words still mean the same step
//   delivery.hpp    Its output, with transcripts.hpp and mending.hpp
//   left_files.hpp  The files that a skip has to put back
#pragma once

#include <functional>

#include "launch/options.hpp"
#include "launch/requeue.hpp"

namespace tocsin::launch {

struct JobStarter {
  std::function<Ending(const RunOptions&)> run;
  // For a run that has finished. It throws Error if another host knows better.
  std::function<void(const RunOptions&)> confirm_finish;
};

// Begins, resumes or skips the run in the checkpoint folder, whether or not that is a step. Throws
// Error.
[[nodiscard]] Ending go_on_with_run(RunOptions options, const JobStarter& starter);

// For a node that has its seat. It does nothing without --requeue, which --step implies.
void keep_transcript(const RunOptions& options, std::size_t node, agent::OutputForwarder& output);

}  // namespace tocsin::launch
