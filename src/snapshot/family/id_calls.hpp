// The system calls that take or return the id of a process or a thread. After a rollback the tracer
// puts real ids into their arguments, and known ones into their results (image/old_pids.hpp).
//
// A restored process diverts the most frequent to its own translator. A program that it executes
// has none, but inherits the filter that stops those calls, so they come here too.
#pragma once

#include <sys/user.h>

#include <vector>

#include "snapshot/family/id_view.hpp"
#include "snapshot/image/call_filter.hpp"

namespace tocsin::snapshot::family {

// Those that no other filter stops.
[[nodiscard]] std::vector<image::CallPattern> undiverted_id_calls();
// The others.
[[nodiscard]] std::vector<image::CallPattern> diverted_id_calls();

// False also for the calls of the code for images, whose ids are real.
[[nodiscard]] bool has_known_ids(pid_t caller, const user_regs_struct& call);

// At the start of such a call. Edits `call`, which the caller must then give to the thread. True if
// the thread has to stop again as the call returns.
[[nodiscard]] bool put_real_ids(pid_t caller, user_regs_struct& call, const IdView& view);

// As such a call returns, or a fork, or one that takes a signal.
void put_known_ids(pid_t caller, user_regs_struct& call, const IdView& view);

// For a sendmsg, or a recvmsg that has succeeded. Edits the pid in each SCM_CREDENTIALS in place.
void edit_credentials(pid_t caller, const user_regs_struct& call,
                      const std::function<pid_t(pid_t)>& edit);

}  // namespace tocsin::snapshot::family
