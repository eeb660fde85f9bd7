// Where a run with --checkpoint-dir keeps its undo records (snapshot/files/journal/run_marks.hpp).
#pragma once

#include <string>

namespace tocsin::launch {

struct RunOptions;

// The name of the journal for a checkpoint folder that is new, which then keeps it. `command`
// describes the job. Hosts with folders of their own come to the same name. If the working folder
// has the journal of a run that this job could resume, the name is that one's, so a new host shares
// it, and a run that begins afresh learns of the one before it.
[[nodiscard]] std::string name_journal(const RunOptions& options, const std::string& command);

// Sets the notes by which later jobs know that, and reads on which disks the last one has saved the
// run. The settings must have the journal's path and state.
void exchange_notes_with_journal(RunOptions& options);

// The path of the journal with that name: where it is, or else where it is to be made. That is the
// working folder, or the checkpoint folder if the working folder cannot be written.
[[nodiscard]] std::string locate_journal(const RunOptions& options, const std::string& name);

}  // namespace tocsin::launch
