// Where the tracer sends a thread whose call is diverted (diversion.hpp).
#pragma once

#include "snapshot/image/signals.hpp"

namespace tocsin::image {

// The program's own handlers of signals run with these, while a diverted call waits.
struct Caller {
  SignalSet blocked = 0;
  std::uint64_t stack_pointer = 0;
};

// Like the kernel, it changes only rax, rcx and r11. It takes 88 bytes of the thread's stack,
// beyond the red zone, since that may be a coroutine's. Then it blocks all signals, and calls
// tocsin_translate on a stack of ours. A thread that is cancelled in a wait unwinds through it.
extern "C" void tocsin_translator();
extern "C" long tocsin_translate(const SystemCall* call, Caller caller);

}  // namespace tocsin::image
