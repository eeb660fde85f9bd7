// What mpiexec is to do at a step. It follows from the steps' records alone, and from no time.
//
// A neighbour is *passed* if this run of the script has come to it, and not yet to this step. It is
// *later* if it saw this step when it began. The first row that applies decides:
//
//   wait     This script has left a neighbour undone that is not later. So a stop starts no
//            fallback, and no `|` or `;` hides one.
//   stale    A neighbour that it saw has run since, or one has been put in before it.
//   begin    The step has never started. Or it would be stale, but has nothing to go on from.
//   repeat   It has succeeded. Or it has failed, and the script has gone on from there.
//   resume   Otherwise.
//
// journal/script-of-steps.md has the histories that cannot be told apart.
#pragma once

#include "launch/steps/record.hpp"

namespace tocsin::launch {

struct Arrival {
  std::string name;  // Of the step's folder.
  std::set<std::string> callers;
  std::string batch_job;
  std::string array_task;
  std::set<std::string> running;  // The neighbours whose mpiexec is still there.
  std::set<std::string> saved;    // The steps that may have a checkpoint.
  bool is_independent = false;    // By `--if-finished skip`.
};

struct Verdict {
  enum class Kind : std::uint8_t { wait, begin, stale, repeat, resume };

  Kind kind = Kind::begin;
  // The neighbours that it waits for, is stale by, or that have followed its failure.
  std::vector<std::string> causes;
  std::vector<std::string> passed;
  std::vector<StepRecord::Seen> saw;  // For a step that begins.
};

[[nodiscard]] Verdict judge_step(const Arrival& arrival, const StepRecords& records);

}  // namespace tocsin::launch
