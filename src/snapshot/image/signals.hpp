// Signals as the kernel sees them. The C library's functions hide the one that parks threads.
#pragma once

#include <ucontext.h>

#include <csignal>
#include <cstdint>
#include <cstring>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// The C library keeps this signal for setuid(), and lets a program neither block nor handle it.
inline constexpr int park_signal = 33;

// Tells our use of that signal from the C library's. The signal's value is a ParkStack, or null.
inline constexpr uid_t park_signal_sender = 0x7061726b;

[[nodiscard]] inline bool is_park_request(const siginfo_t& info) {
  return info.si_signo == park_signal && info.si_code == SI_QUEUE &&
         info.si_uid == park_signal_sender;
}

using SignalSet = std::uint64_t;
inline constexpr SignalSet all_signals = ~SignalSet{0};
inline constexpr SignalSet realtime_signals = all_signals << 31;
inline constexpr int signal_count = 64;

[[nodiscard]] constexpr SignalSet set_of(int signal) { return SignalSet{1} << (signal - 1); }

struct SignalAction {
  void (*handler)(int, siginfo_t*, void*) = nullptr;
  std::uint64_t flags = 0;
  void (*restorer)() = nullptr;
  SignalSet mask = 0;

  // False for SIG_DFL and SIG_IGN.
  [[nodiscard]] bool has_handler() const { return as_argument(handler) > 1; }
};

[[nodiscard]] inline SignalAction action_of(int signal) {
  SignalAction action;
  system_call(SYS_rt_sigaction, signal, 0, &action, sizeof(SignalSet));
  return action;
}

inline void set_action(int signal, const SignalAction& action) {
  system_call(SYS_rt_sigaction, signal, &action, 0, sizeof(SignalSet));
}

// Runs `handler` with all signals blocked.
void handle_park_signal(void (*handler)(int, siginfo_t*, void*));

// Returns a negative error number on failure.
long send_park_signal(pid_t thread, void* stack = nullptr);

// Returns the signals that the calling thread blocked before.
inline SignalSet set_blocked(SignalSet blocked) {
  SignalSet before = 0;
  system_call(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, &before, sizeof(SignalSet));
  return before;
}

// The signals that the interrupted code had blocked.
[[nodiscard]] inline SignalSet blocked_in(const ucontext_t& interrupted) {
  SignalSet blocked = 0;
  std::memcpy(&blocked, &interrupted.uc_sigmask, sizeof blocked);
  return blocked;
}

// Signals for the whole process wait while its threads are parked. This directs one that has a
// handler and is not in `blocked` to the calling thread, and returns its action, if there is one.
SignalAction claim_pending_signal(SignalSet blocked);

// Whether the kernel has put a real pid into `si_pid`. With sigqueue, the sender fills that in.
[[nodiscard]] constexpr bool has_real_sender(int signal, int code) {
  return code == SI_USER || code == SI_TKILL || (signal == SIGCHLD && code > 0);
}

}  // namespace tocsin::image
