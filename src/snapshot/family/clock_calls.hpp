// The clocks of a program that a restored process, or one of its descendants, has executed.
//
// Such a program has no translator (image/diversion.hpp), but must share its family's monotonic
// clocks, and go on from the processor time that its process had used. So the tracer does the
// translator's work for it. Only the frequent readings need no stop: see shifted_vdso.hpp.
#pragma once

#include <sys/user.h>

#include "snapshot/family/identity.hpp"
#include "snapshot/image/clocks.hpp"

namespace tocsin::snapshot::family {

// How far a process sees its clocks ahead of the kernel.
struct ClockLeads {
  image::ClockValues shifts{};
  image::Ticks own;
  image::Ticks children;
};

[[nodiscard]] bool uses_clock(const user_regs_struct& call);

// At the start of such a call. Edits `call`, which the caller must then give to the thread. True if
// the thread has to stop again as the call returns, for the second function.
[[nodiscard]] bool put_host_times(pid_t thread, user_regs_struct& call, const ClockLeads& leads);
void put_known_times(pid_t thread, user_regs_struct& call, const ClockLeads& leads);

}  // namespace tocsin::snapshot::family
