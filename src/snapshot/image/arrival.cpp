#include "snapshot/image/arrival.hpp"

#include <sched.h>

#include "snapshot/image/children.hpp"
#include "snapshot/image/direct_calls.hpp"
#include "snapshot/image/diversion.hpp"
#include "snapshot/image/futex.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/old_change_times.hpp"
#include "snapshot/image/old_ids.hpp"
#include "snapshot/image/old_inodes.hpp"
#include "snapshot/image/old_listings.hpp"
#include "snapshot/image/old_peers.hpp"
#include "snapshot/image/running_clock.hpp"
#include "snapshot/image/thread_files.hpp"
#include "snapshot/image/vdso.hpp"

namespace tocsin::image {
namespace {

bool keeps_cores = false;
std::atomic<std::uint32_t> starting_count = 0;

// The part of the thread's own stack that was free when it was saved.
void* free_stack_of(const Thread& thread) {
  return reinterpret_cast<void*>((thread.context.uc_mcontext.gregs[REG_RSP] - 256) & ~15);
}

int go_on(void* argument) {
  auto& thread = *static_cast<Thread*>(argument);
  thread.restore(keeps_cores);
  if (--starting_count == 0) wake(starting_count);
  return ::setcontext(&thread.context);
}

// Not by pthread_create, since the C library's record of the thread is there already.
pid_t start_thread(Thread& thread) {
  constexpr int flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                        CLONE_SYSVSEM | CLONE_SETTLS;
  ++starting_count;
  const int id = ::clone(go_on, free_stack_of(thread), flags, &thread, nullptr,
                         thread.thread_pointer, nullptr);
  return static_cast<pid_t>(require_success(id < 0 ? -errno : id, "start a thread"));
}

// The saver is the caller's own thread, which may take a robust lock that the kernel must release.
void give_real_id(Thread& saver) {
  *saver.id_address = saver.restored_id;
  saver.robust_list->list.next = &saver.robust_list->list;
}

}  // namespace

constinit Departure departure;

void arrive(const Arrival* arrival) {
  const int saved_errno = errno;
  if (!arrival->keeps_vdso) redirect_vdso(start.vdso, arrival->start.vdso);
  set_shifts(arrival->clock_shifts);
  running_clock::restore();
  restore_processor_time();
  // A thread's binding means something only among the cores that the process had.
  keeps_cores = CPU_EQUAL(&start.cores, &arrival->start.cores);
  const pid_t saved_pid = std::exchange(start, arrival->start).pid;
  departure.arrival = arrival;
  departure.state.restore_settings();
  renew_pids({saved_pid, start.pid}, {arrival->pids.data(), arrival->pids.size()});
  renew_lasting_children();
  reset_old_ids();
  renew_old_inodes();
  renew_old_change_times();
  renew_old_listings();
  if (can_divert()) {
    patch_frequent_calls();
    divert_calls();
    renew_peers();
  }

  starting_count = 1;
  Thread* main_thread = nullptr;
  for (Thread* thread = departure.saver; thread != nullptr; thread = thread->next) {
    if (thread->saved_id == saved_pid) main_thread = thread;
    thread->restored_id = thread == main_thread ? start.pid : start_thread(*thread);
    restore_processor_time(thread->restored_id, thread->processor_time);
    if (thread == departure.saver && thread != main_thread) {
      give_real_id(*thread);
    } else {
      add_old_id(*thread);
    }
  }
  departure.state.restore_timers(departure.saver);
  reopen_thread_files(departure.saver, {arrival->pids.data(), arrival->pids.size()});
  errno = saved_errno;

  asm volatile("mov %0, %%rsp; call *%1"
               :
               : "r"(free_stack_of(*main_thread)), "r"(go_on), "D"(main_thread)
               : "memory");
  __builtin_unreachable();
}

void await_restored_threads() {
  while (const std::uint32_t count = starting_count) wait_while_equal(starting_count, count);
}

}  // namespace tocsin::image
