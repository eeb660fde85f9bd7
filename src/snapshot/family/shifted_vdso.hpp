// Gives a program that has just been executed the shifted clocks of its family (image/clocks.hpp).
//
// Before the program's first instruction, the tracer writes a short function into the spare bytes
// at the end of its vDSO, and points the symbols of clock_gettime there. That function calls the
// kernel's, and adds the shift. This needs nothing of the program, which may be linked statically.
#pragma once

#include <sys/types.h>

#include "snapshot/image/clocks.hpp"
#include "snapshot/image/range.hpp"

namespace tocsin::snapshot::family {

// For a process that is stopped at the end of execve. Returns the code that shifts the readings, so
// that a system call from there is not shifted twice. If the vDSO has no room, it is hidden from
// the program instead, whose every reading then stops for the tracer (clock_calls.hpp).
[[nodiscard]] image::Range shift_vdso(pid_t process, const image::ClockValues& shifts);

}  // namespace tocsin::snapshot::family
