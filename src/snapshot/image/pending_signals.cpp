#include "snapshot/image/pending_signals.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "snapshot/image/fatal_signals.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/parking.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/running_clock.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

struct Held {
  std::atomic<bool> is_used = false;
  pid_t target = whole_process;
  bool is_from_outside = false;
  pid_t known_sender = 0;  // Zero unless `info` has the real pid of a process of the job.
  unsigned restore_count = 0;
  siginfo_t info{};
};

// A sender outside the job could keep signals coming for ever.
constexpr std::size_t held_count_max = 1 << 20;

std::span<Held> table;  // A mapping.
std::size_t held_count = 0;

bool make_room() {
  if (held_count < table.size()) return true;
  if (held_count >= held_count_max) return false;
  const std::size_t count = std::max<std::size_t>(2 * table.size(), 64);
  void* moved = table.empty() ? raw::mmap(nullptr, count * sizeof(Held), PROT_READ | PROT_WRITE,
                                          MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                              : raw::mremap(table.data(), table.size_bytes(), count * sizeof(Held),
                                            MREMAP_MAYMOVE);
  if (moved != MAP_FAILED) table = {static_cast<Held*>(moved), count};
  return moved != MAP_FAILED;
}

bool is_from_outside(const siginfo_t& info) {
  constexpr SignalSet of_timers = set_of(SIGALRM) | set_of(SIGVTALRM) | set_of(SIGPROF);
  if (info.si_code == SI_KERNEL) return (of_timers & set_of(info.si_signo)) == 0;
  const bool names_sender =
      info.si_code == SI_USER || info.si_code == SI_TKILL || info.si_code == SI_QUEUE;
  return names_sender && info.si_pid != real_pid() && info.si_pid != ::getpid();
}

}  // namespace

SignalSet pending_for(pid_t target) {
  const auto signals =
      target == whole_process
          ? read_field("/proc/self/status", "ShdPnd:", 16)
          : read_field(ShortText("/proc/self/task/{}/status", target).c_str(), "SigPnd:", 16);
  // The park signal is among them, since the C library's setuid waits until each thread has got it.
  return signals.value_or(0) & ~(set_of(SIGKILL) | set_of(SIGSTOP));
}

void hold_signals(pid_t target, SignalSet signals) {
  while (held_count > 0 && !table[held_count - 1].is_used) --held_count;
  const timespec no_wait{};
  // Only while the target has some, or a thread would go on to take those of the whole process.
  for (; signals != 0 && make_room(); signals &= pending_for(target)) {
    Held& held = table[held_count];
    if (system_call(SYS_rt_sigtimedwait, &signals, &held.info, &no_wait, sizeof signals) < 0)
      return;
    held.target = target;
    const pid_t sender = held.info.si_pid;
    const bool has_sender = has_real_sender(held.info.si_signo, held.info.si_code);
    // That is how the tracer marks a sender that belongs to another rank (Families::vouch_for).
    const bool is_from_peer =
        held.info.si_code == SI_USER && std::exchange(held.info.si_errno, 0) < 0;
    const bool is_from_relative = has_sender && std::ranges::count(start.relatives, sender) > 0;
    held.is_from_outside = !is_from_relative && !is_from_peer && is_from_outside(held.info);
    held.known_sender = has_sender && !held.is_from_outside ? known_pid_of(sender) : 0;
    held.restore_count = running_clock::restore_count;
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
  for (Held& held : table.first(held_count)) {
    if (!held.is_used || (held.target == whole_process ? id != pid : held.target != saved_id)) {
      continue;
    }
    const bool is_restored = held.restore_count != running_clock::restore_count;
    // Another rank may have yet to be restored, and so has no real pid.
    if (is_restored && held.known_sender != 0)
      held.info.si_pid = restored_pid_of(held.info.si_pid).value_or(held.known_sender);
    const bool is_void =
        is_restored && (is_park_request(held.info) || (held.is_from_outside && !disarm(held.info)));
    if (!is_void) {
      held.target == whole_process
          ? system_call(SYS_rt_sigqueueinfo, pid, held.info.si_signo, &held.info)
          : system_call(SYS_rt_tgsigqueueinfo, pid, id, held.info.si_signo, &held.info);
    }
    held.is_used = false;
  }
}

bool hold_all_signals(Thread& saver) {
  bool has_found = false;
  for (Thread* thread = &saver; thread != nullptr; thread = thread->next) {
    const SignalSet signals = pending_for(thread->saved_id);
    if (signals == 0) continue;
    has_found = true;
    thread == &saver ? hold_signals(saver.saved_id, signals)
                     : give_order(*thread, Thread::hold_own_signals);
  }
  const SignalSet signals = pending_for(whole_process);
  hold_signals(whole_process, signals);
  return has_found || signals != 0;
}

void requeue_all_signals(Thread& saver) {
  const auto holds = [](auto is_wanted) {
    return std::ranges::any_of(table.first(held_count),
                               [&](const Held& held) { return held.is_used && is_wanted(held); });
  };
  // Those that have come meanwhile must stay behind the held ones of their number.
  if (holds([](const Held& held) {
        return held.restore_count == running_clock::restore_count &&
               (set_of(held.info.si_signo) & realtime_signals) != 0;
      })) {
    hold_all_signals(saver);
  }
  for (Thread* thread = &saver; thread != nullptr; thread = thread->next) {
    const bool is_main = thread->real_id() == real_pid();
    if (!holds([&](const Held& held) {
          return held.target == whole_process ? is_main : held.target == thread->saved_id;
        })) {
      continue;
    }
    thread == &saver ? requeue_signals(saver.saved_id)
                     : give_order(*thread, Thread::requeue_own_signals);
  }
}

}  // namespace tocsin::image
