// Where a run with --checkpoint-dir keeps its undo records (snapshot/files/journal/run_marks.hpp).
#pragma once

#include <string>

namespace tocsin::launch {

struct RunOptions;

// The name of a new run's journal, which its checkpoint folder then keeps. `command` describes the
// job. The name follows from what makes the run, so hosts with checkpoint folders of their own come
// to the same one, and a run that begins afresh takes over the journal of the one before it.
[[nodiscard]] std::string name_journal(const RunOptions& options, const std::string& command);

// The path of the journal with that name: where it is, or else where it is to be made. That is the
// working folder, or the checkpoint folder if the working folder cannot be written.
[[nodiscard]] std::string locate_journal(const RunOptions& options, const std::string& name);

}  // namespace tocsin::launch
