// An image of a dying process would replace a good one, and die at every restore.
//
// | At the checkpoint, a fatal signal | Then |
// |-----------------------------------|-------------------------------------------------------------|
// | from outside is still waiting     | the saved process gets it, but it kills no restored one |
// | is in the program's handler       | the checkpoint waits, as for gfortran's backtrace to end |
// | from outside has asked it to end  | the checkpoint waits for that end (Family::on_asked_to_end)
// |
//
// The first is as if the signal had come just after the checkpoint.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <map>

#include "snapshot/image/signals.hpp"

namespace tocsin::image {

// Those whose handlers mostly report or clean up, and then end the process.
inline constexpr SignalSet fatal_signals =
    set_of(SIGHUP) | set_of(SIGINT) | set_of(SIGQUIT) | set_of(SIGILL) | set_of(SIGTRAP) |
    set_of(SIGABRT) | set_of(SIGBUS) | set_of(SIGFPE) | set_of(SIGSEGV) | set_of(SIGTERM) |
    set_of(SIGXCPU) | set_of(SIGXFSZ) | set_of(SIGSYS);
// Their handlers often just set a flag, on which the program ends after its present step.
inline constexpr SignalSet termination_signals =
    set_of(SIGHUP) | set_of(SIGINT) | set_of(SIGQUIT) | set_of(SIGTERM);

// For a signal from outside that an image has held. False if a restored process must not get it.
// One without a handler may be meant for sigwait(), so it is only marked, unless it asks for the
// end.
[[nodiscard]] bool disarm(siginfo_t& info);
// For the tracer, when `thread` is about to be given a signal: whether it must drop that one.
[[nodiscard]] bool is_disarmed(pid_t thread);

// The frame of a fatal signal, which the tracer has found on the stack of a thread that parks.
struct FatalHandler {
  std::int32_t signal = 0;  // Zero if there is none.
  std::int32_t age_s = 0;

  // A frame may also be left over, in an array that the program has yet to fill.
  [[nodiscard]] bool is_running(SignalSet blocked) const;
};

// A signal that a thread was given, and what the thread was doing.
struct Delivery {
  int signal = 0;
  std::uint64_t stack_pointer = 0;
  std::uint64_t instruction = 0;
  std::chrono::steady_clock::time_point time;

  // For a tracer. `present` is the thread's stack pointer now.
  [[nodiscard]] bool has_frame(pid_t thread, std::uint64_t present) const;
};

// The tracer's record of the newest fatal signal that each thread was given.
class FatalDeliveries {
 public:
  // Call it before on_signal_stop() of tracer_hooks.hpp.
  void on_signal_stop(pid_t thread, int signal);
  void on_gone(pid_t thread) { deliveries_.erase(thread); }

 private:
  std::map<pid_t, Delivery> deliveries_;
};

}  // namespace tocsin::image
