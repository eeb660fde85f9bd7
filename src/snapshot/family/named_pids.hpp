// A restored script hands old pids to commands that know nothing of them, as in `ps -p $!` or
// `/bin/kill $helper`, and looks for them in /proc. The tracer puts the real ones in their place.
#pragma once

#include <sys/user.h>

#include <functional>

namespace tocsin::snapshot::family {

// Has the tracer see the calls, of this process and of all that it starts, that may name a process
// and that it does not see already.
void trap_named_pids();

// For a thread that is stopped at the start of a call. Changes `registers`, there and here, if the
// call names a process for which `real_pid_of` gives another id.
void translate_named_pid(pid_t thread, user_regs_struct& registers,
                         const std::function<pid_t(pid_t)>& real_pid_of);

}  // namespace tocsin::snapshot::family
