#include "snapshot/image/signals.hpp"

#include <bit>

#include "base/unwatched.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/pending_signals.hpp"

extern "C" void tocsin_return_from_signal();

// Unwinders know a signal's frame by exactly these bytes, if no unwind table covers the one before.
asm(R"(
    .pushsection .text
    .hidden tocsin_return_from_signal
    nop
tocsin_return_from_signal:
    movq $15, %rax      # rt_sigreturn
    syscall
    .popsection
)");

namespace tocsin::image {

void handle_park_signal(void (*handler)(int, siginfo_t*, void*)) {
  constexpr std::uint64_t has_restorer = 0x0400'0000;  // SA_RESTORER.
  set_action(park_signal, {.handler = handler,
                           .flags = SA_SIGINFO | SA_RESTART | has_restorer,
                           .restorer = tocsin_return_from_signal,
                           .mask = all_signals});
}

long send_park_signal(pid_t thread, void* stack) {
  siginfo_t info{};
  info.si_signo = park_signal;
  info.si_code = SI_QUEUE;
  info.si_uid = park_signal_sender;
  info.si_value.sival_ptr = stack;
  return system_call(SYS_rt_tgsigqueueinfo, real_pid(), thread, park_signal, &info);
}

SignalAction claim_pending_signal(SignalSet blocked) {
  SignalSet pending = 0;
  system_call(SYS_rt_sigpending, &pending, sizeof pending, 0, 0, &pending, unwatched_mark);
  for (pending &= ~blocked & ~set_of(park_signal); pending != 0; pending &= pending - 1) {
    const int signal = std::countr_zero(pending) + 1;
    const SignalAction action = action_of(signal);
    const SignalSet wanted = set_of(signal);
    const timespec no_wait{};
    siginfo_t info{};
    if (!action.has_handler()) continue;
    // One that is this thread's already would go behind later ones of its number.
    const auto thread = static_cast<pid_t>(system_call(SYS_gettid));
    if ((wanted & realtime_signals) != 0 && (wanted & pending_for(thread)) != 0) return action;
    if (system_call(SYS_rt_sigtimedwait, &wanted, &info, &no_wait, sizeof wanted) == signal) {
      system_call(SYS_rt_tgsigqueueinfo, real_pid(), thread, signal, &info);
      return action;
    }
  }
  return {};
}

}  // namespace tocsin::image
