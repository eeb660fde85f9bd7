// A read from a signalfd takes a signal without a stop, so the tracer cannot drop a scheduler's
// SIGTERM there. Instead it takes SIGTERM out of the descriptor's mask, until the job itself sends
// one. SIGSTKFLT, which Linux never raises, stands in for it, so an image needs no record of that.
//
// Before Linux 5.6 the tracer cannot reach another process's signalfd, and no mask is changed.
#pragma once

#include <sys/types.h>

namespace tocsin::snapshot::family {

[[nodiscard]] bool can_hide_sigterm();
[[nodiscard]] bool shows_sigterm(pid_t process, int descriptor);

void hide_sigterm(pid_t process, int descriptor);
// On all of the process's descriptors, but those that another program has merely left open in it.
// Returns whether there were any.
[[nodiscard]] bool reveal_sigterm(pid_t process);
// For a process that may share descriptors with one that no longer needs them revealed.
void hide_sigterm_again(pid_t process);

}  // namespace tocsin::snapshot::family
