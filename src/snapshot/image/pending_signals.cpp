#include "snapshot/image/pending_signals.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "snapshot/image/image.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

struct Held {
  std::atomic<bool> is_used = false;
  pid_t target = whole_process;
  siginfo_t info{};
};

// Any more stay in the kernel, and a restored process does not get them.
std::array<Held, 1024> table;
std::size_t held_count = 0;

}  // namespace

SignalSet pending_for(pid_t target) {
  const auto signals =
      target == whole_process
          ? read_field("/proc/self/status", "ShdPnd:", 16)
          : read_field(ShortText("/proc/self/task/{}/status", target).c_str(), "SigPnd:", 16);
  return signals.value_or(0) & ~(set_of(park_signal) | set_of(SIGKILL) | set_of(SIGSTOP));
}

void hold_signals(pid_t target, SignalSet signals) {
  while (held_count > 0 && !table[held_count - 1].is_used) --held_count;
  const timespec no_wait{};
  // Only while the target has some, or a thread would go on to take those of the whole process.
  for (; signals != 0 && held_count < table.size(); signals &= pending_for(target)) {
    Held& held = table[held_count];
    if (system_call(SYS_rt_sigtimedwait, &signals, &held.info, &no_wait, sizeof signals) < 0)
      return;
    const bool names_sender = held.info.si_code == SI_USER || held.info.si_code == SI_TKILL;
    if (names_sender && held.info.si_pid == real_pid()) held.info.si_pid = ::getpid();
    held.target = target;
    held.is_used = true;
    ++held_count;
    // A fast timer would keep its signal coming.
    if (held.info.si_signo < 32 || held.info.si_code == SI_TIMER)
      signals &= ~set_of(held.info.si_signo);
  }
}

void requeue_signals(pid_t saved_id) {
  const pid_t pid = real_pid();
  const long id = system_call(SYS_gettid);
  for (Held& held : std::span(table).first(held_count)) {
    if (!held.is_used) continue;
    if (held.target == saved_id) {
      system_call(SYS_rt_tgsigqueueinfo, pid, id, held.info.si_signo, &held.info);
    } else if (held.target == whole_process && id == pid) {
      system_call(SYS_rt_sigqueueinfo, pid, held.info.si_signo, &held.info);
    } else {
      continue;
    }
    held.is_used = false;
  }
}

}  // namespace tocsin::image
