#include "agent/children/exit_tracer.hpp"

namespace tocsin::agent {

using Ending = board::ProcessSlot::Ending;

bool ExitTracer::watch(pid_t child, pid_t program, pid_t witness, ino_t pid_namespace) {
  const pid_t thread =
      pid_namespace != 0 ? find_thread_below(child, pid_namespace, witness) : witness;
  if (thread == 0) return true;
  program_ = pid_namespace != 0 ? process_of(thread) : program;
  // The thread need not be below `child`: an inner wrapper may have been left to the agent too.
  const pid_t ancestor = child_above(thread);
  if (ancestor != 0 && ancestor == child_above(program_) && trace_thread(thread)) witness_ = thread;
  // If the thread lives and is not traced, ptrace is forbidden here or a debugger has come first.
  return witness_ != 0 || has_memory(thread);
}

void ExitTracer::trace_program() {
  const pid_t ancestor = program_ != 0 ? child_above(program_) : 0;
  if (ancestor != 0 && ancestor != program_ && trace_thread(program_)) main_ = program_;
}

void ExitTracer::on_reaped(pid_t thread, ExitStatus status) {
  if (thread != witness_) {
    main_ = 0;
    has_seen_end_ = true;
    return;
  }
  witness_ = 0;
  // An exec ends the witness thread with status 0, just as exit(0) does, but the process lives on.
  const bool may_go_on = status.as_number() == 0;
  if (may_go_on) trace_program();
  has_seen_end_ = !may_go_on || slot_.ending != Ending::executing;
}

bool ExitTracer::is_end_unknown() const {
  return !has_seen_end_ && slot_.ending != Ending::unwatched && slot_.ending != Ending::exited;
}

}  // namespace tocsin::agent
