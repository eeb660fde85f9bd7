// A restored thread writes its old id into the mutexes that it locks, so the kernel does not know
// the robust ones for its own when it ends. A thread that exits by itself mends them
// (image/old_ids.hpp). When a whole relative exits or is killed, the tracer has to.
#pragma once

#include <sys/ptrace.h>
#include <sys/types.h>

namespace tocsin::snapshot::family {

[[nodiscard]] long trace_options();

// Whether a stopped thread, and all that it starts from now on, are to stop as they end.
void set_exit_stops(pid_t thread, bool are_wanted);

// Call it at such a stop.
void put_real_id_in_abandoned_mutexes(pid_t thread, pid_t known_id);

}  // namespace tocsin::snapshot::family
