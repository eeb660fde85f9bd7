#pragma once

#include <sys/types.h>

#include "agent/children/process_table.hpp"
#include "board/process_slot.hpp"

namespace tocsin::agent {

// Finds out how a wrapped program ends after MPI_Finalize, since `sh -c './model; true'` exits with
// 0 even if the model is killed. See board/exit_witness.hpp for the program's side.
//
//   The agent can trace    The program              Its end is known from
//   yes                    exits, or is killed      the status of its witness thread
//   yes                    calls exec               the status of the process, traced from then on
//   no, as in a debugger   calls exit or _exit      the mark that it leaves in its slot
//   no                     is killed, or executes   nothing, and so it counts as a death
class ExitTracer {
 public:
  explicit ExitTracer(const board::ProcessSlot& slot) : slot_(slot) {}

  // Traces the witness thread of `program`, which descends from the agent's `child`. A nonzero
  // `pid_namespace` is the inode of the one in which the thread has the id `witness`. Returns false
  // if the program has died already.
  [[nodiscard]] bool watch(pid_t child, pid_t program, pid_t witness, ino_t pid_namespace);
  // Traces the program's main thread too, if that is possible and has not been done.
  void trace_program();
  [[nodiscard]] bool traces(pid_t thread) const { return thread == witness_ || thread == main_; }
  // For a traced thread, or for the program once it is the agent's own child.
  void on_reaped(pid_t thread, ExitStatus status);

  // Ask once the wrapper has exited.
  [[nodiscard]] bool is_end_unknown() const;

 private:
  const board::ProcessSlot& slot_;
  pid_t program_ = 0;  // In the agent's pid namespace.
  pid_t witness_ = 0;  // These two are zero unless that thread is being traced.
  pid_t main_ = 0;
  bool has_seen_end_ = false;
};

}  // namespace tocsin::agent
