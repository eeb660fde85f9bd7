#include "snapshot/image/parking.hpp"

#include <algorithm>
#include <span>
#include <thread>
#include <utility>

#include "snapshot/image/covered_writes.hpp"
#include "snapshot/image/devices.hpp"
#include "snapshot/image/futex.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/interrupted_call.hpp"
#include "snapshot/image/park_stack.hpp"
#include "snapshot/image/pending_signals.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/processor_time.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/unblocked_call.hpp"

namespace tocsin::image {
namespace {

using namespace std::chrono_literals;

// A thread that is held in the kernel for longer, as by a file server, puts the checkpoint off.
constexpr auto patience = 5s;
constexpr auto retry_delay_min = 2ms;
// Each look at /proc stops for the node's tracer, which must also pass on the signals.
constexpr long poll_interval_min_ns = 200'000;
constexpr long poll_interval_max_ns = 20'000'000;

// The head of the list is this while no park is under way. A late signal then parks nothing.
Thread closed_mark;
constexpr Thread* closed = &closed_mark;
std::atomic<Thread*> head = closed;

std::atomic<std::uint32_t> parked_count = 0;
std::atomic<std::uint32_t> awaited_count = 0;
SignalAction library_action;  // The C library's own, for the same signal.

// The threads that have been sent the signal in this park. One that has declined clears its entry.
std::array<std::atomic<pid_t>, thread_count_max> signalled;
std::size_t signalled_count = 0;

bool join_list(Thread& self) {
  Thread* first = head;
  do {
    if (first == closed) return false;
    self.next = first;
  } while (!head.compare_exchange_weak(first, &self));
  if (++parked_count >= awaited_count) wake(parked_count);
  return true;
}

void release(Thread& thread) {
  thread.order = Thread::go_on;
  wake(thread.order);
}

// Each record vanishes as soon as its thread is released.
void release_all(Thread* thread) {
  while (thread != nullptr) release(*std::exchange(thread, thread->next));
}

// The kernel lists the sets of registers in a signal's frame at the end of its first part.
bool has_amx_state(const ucontext_t& interrupted) {
  constexpr std::size_t sets_offset = 472;
  std::uint64_t sets = 0;
  std::memcpy(&sets,
              reinterpret_cast<const std::byte*>(interrupted.uc_mcontext.fpregs) + sets_offset,
              sizeof sets);
  return (sets >> amx_register_set & 1) != 0;
}

void stay_parked(const ucontext_t& interrupted, const FatalHandler& fatal_handler) {
  Thread self;
  self.save();
  self.uses_amx = has_amx_state(interrupted);
  if (fatal_handler.is_running(blocked_in(interrupted))) self.fatal_signal = fatal_handler.signal;
  volatile bool has_joined = false;
  ::getcontext(&self.context);
  if (!has_joined) {
    has_joined = true;
    if (!join_list(self)) return;
  }
  for (std::uint32_t order = 0; (order = self.order) != Thread::go_on;) {
    if (order != Thread::stay) {
      order == Thread::hold_own_signals ? hold_signals(self.saved_id, pending_for(self.saved_id))
                                        : requeue_signals(self.saved_id);
      self.order = Thread::stay;
      wake(self.order);
    }
    wait_while_equal(self.order, Thread::stay);
  }
  // The kernel gives a signal for the process to its main thread if it can, and programs count on
  // that. So that thread is released first, takes what has come meanwhile, and releases the rest.
  if (system_call(SYS_gettid) != real_pid()) return;
  claim_pending_signal(blocked_in(interrupted));
  release_all(self.next);
}

// Under another kernel, a thread could not go on in the middle of this one's vDSO.
void decline() {
  const long id = system_call(SYS_gettid);
  const auto entry = std::find(signalled.begin(), signalled.end(), id);
  if (entry != signalled.end()) *entry = 0;
}

void on_park_signal(int signal, siginfo_t* info, void* context) {
  if (!is_park_request(*info)) {
    if (library_action.has_handler()) library_action.handler(signal, info, context);
    return;
  }
  auto& interrupted = *static_cast<ucontext_t*>(context);
  auto& stack = *static_cast<ParkStack*>(info->si_value.sival_ptr);
  stack.enter(interrupted);
  if (start.vdso.contains(interrupted.uc_mcontext.gregs[REG_RIP])) {
    stack.leave();
    return decline();
  }
  InterruptedCall call(*info, interrupted, stack.notes().stack_pointer);
  stay_parked(interrupted, stack.notes().fatal_handler);
  if (call.is_abandoned()) {
    stack.leave();
    abandon_unblocked_call(interrupted);
  }
  call.finish();
  stack.leave();
}

bool is_parked(pid_t id) {
  for (const Thread* thread = head; thread != nullptr; thread = thread->next) {
    if (thread->saved_id == id) return true;
  }
  return false;
}

MaybeObstacle signal_once(pid_t id) {
  const std::span entries(signalled.data(), signalled_count);
  if (std::find(entries.begin(), entries.end(), id) != entries.end()) return std::nullopt;
  const std::size_t index = std::find(entries.begin(), entries.end(), 0) - entries.begin();
  if (index == thread_count_max) return lasting("has more than {} threads; use fewer", index);
  signalled_count = std::max(signalled_count, index + 1);
  signalled[index] = id;
  ParkStack* stack = ParkStack::take(id);
  if (stack == nullptr) return cannot("map memory for parking a thread");
  const long result = send_park_signal(id, stack);
  if (result != 0) stack->put_back();
  if (result == 0 || result == -ESRCH) return std::nullopt;
  return passing("cannot signal its threads (errno {}); raise `ulimit -i`", -result);
}

// The C library blocks even the park signal in a new thread, until its creator has set it up.
bool sleeps_with_signal_blocked(pid_t id) {
  LineReader lines(ShortText("/proc/self/task/{}/status", id).c_str());
  while (auto line = lines.next()) {
    const std::string_view key = take_word(*line);
    if (key == "State:" && take_word(*line) != "S") return false;
    if (key == "SigBlk:") return (take_number(*line, 16) & set_of(park_signal)) != 0;
  }
  return false;
}

std::chrono::nanoseconds processor_time_of(pid_t id) {
  timespec time{};
  system_call(SYS_clock_gettime, with_owner(own_thread_clock, id), &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Whether a thread has had its chance to stop. On a busy node it may wait for a core or for the
// tracer, and on any node for a disk.
bool ignores_signal(pid_t id) {
  if (sleeps_with_signal_blocked(id)) return true;
  const auto before = processor_time_of(id);
  std::this_thread::sleep_for(100ms);
  return processor_time_of(id) - before > 10ms && !is_parked(id);
}

Obstacle stuck_thread_obstacle(pid_t id) {
  LineReader lines(ShortText("/proc/self/task/{}/stat", id).c_str());
  const std::string_view status = lines.next().value_or("");
  if (status.find("(iou-") != std::string_view::npos) return device_obstacle("[io_uring]");
  if (status.find(") Z ") != std::string_view::npos) {
    return lasting("has ended its main thread; have that thread wait for the others");
  }
  if (id != 0 && ignores_signal(id)) {
    return passing("has a thread ({}) that does not stop for a signal; see what it waits for", id);
  }
  Obstacle obstacle = passing("has a thread ({}) that waits for a core, or in the kernel", id);
  obstacle.never_lasts = true;
  return obstacle;
}

void open_list() {
  signalled_count = 0;
  parked_count = 0;
  head = nullptr;
}

Obstacle fatal_handler_obstacle(int signal) {
  Obstacle obstacle =
      passing("is in its handler of signal {}, and may be about to die of it", signal);
  obstacle.never_lasts = true;
  return obstacle;
}

MaybeObstacle check_for_fatal_handlers() {
  for (const Thread* thread = head; thread != nullptr; thread = thread->next) {
    if (thread->fatal_signal != 0) return fatal_handler_obstacle(thread->fatal_signal);
  }
  return std::nullopt;
}

}  // namespace

Obstacle amx_obstacle() {
  return lasting("uses AMX instructions, whose state cannot be restored; turn them off");
}

MaybeObstacle check_own_thread(const ucontext_t& interrupted, const FatalHandler& fatal_handler) {
  if (has_amx_state(interrupted)) return amx_obstacle();
  if (!fatal_handler.is_running(blocked_in(interrupted))) return std::nullopt;
  return fatal_handler_obstacle(fatal_handler.signal);
}

MaybeObstacle park_threads() {
  // The C library installs its handler when it first starts a thread.
  if (const SignalAction action = action_of(park_signal); action.handler != on_park_signal) {
    library_action = action;
    handle_park_signal(on_park_signal);
  }
  open_list();
  const long own_id = system_call(SYS_gettid);
  const auto deadline = running_clock::now() + patience;
  running_clock::Nanoseconds retry_delay = retry_delay_min;
  auto next_retry = running_clock::now() + retry_delay;
  for (long interval_ns = poll_interval_min_ns;;
       interval_ns = std::min(2 * interval_ns, poll_interval_max_ns)) {
    // A thread may start another until it is parked, so only a listing that began later counts.
    const std::uint32_t parked_before = parked_count;
    std::uint32_t count = 0;
    pid_t running = 0;
    NumberReader ids("/proc/self/task");
    while (const auto id = ids.next()) {
      if (*id == own_id) continue;
      ++count;
      if (is_parked(*id)) continue;
      running = *id;
      if (auto obstacle = signal_once(*id)) return obstacle;
    }
    if (ids.failed()) return cannot("list /proc/self/task");
    // A listing can miss threads when one exits, so the kernel's own count must agree.
    if (running == 0 && read_field("/proc/self/status", "Threads:") == parked_before + 1) {
      ParkStack::reclaim(head);
      drop_write_lanes();
      return check_for_fatal_handlers();
    }
    if (running_clock::now() > deadline) return stuck_thread_obstacle(running);
    // The thread that it waits for may be parked, so all run again for a moment. A thread that has
    // parked since the listing sleeps with the signal blocked too.
    if (running != 0 && running_clock::now() > next_retry && sleeps_with_signal_blocked(running) &&
        !is_parked(running)) {
      release_threads();
      std::this_thread::sleep_for(retry_delay / 2);
      open_list();
      retry_delay *= 2;
      next_retry = running_clock::now() + retry_delay;
      interval_ns = poll_interval_min_ns;
      continue;
    }
    awaited_count = count;
    // Threads that exit or decline wake nobody.
    const timespec interval{.tv_nsec = interval_ns};
    const std::uint32_t parked = parked_count;
    if (parked < count) wait_while_equal(parked_count, parked, &interval);
  }
}

Thread* parked_threads() { return head; }

void give_order(Thread& thread, Thread::Order order) {
  thread.order = order;
  wake(thread.order);
  while (thread.order != Thread::stay) wait_while_equal(thread.order, order);
}

void release_threads() {
  Thread* first = head.exchange(closed);
  if (first == closed) return;
  const pid_t pid = real_pid();
  for (Thread** link = &first; *link != nullptr; link = &(*link)->next) {
    Thread& thread = **link;
    if (thread.real_id() != pid) continue;
    *link = thread.next;
    thread.next = first;
    return release(thread);
  }
  release_all(first);
}

void end_other_threads() {
  handle_park_signal([](int, siginfo_t*, void*) { system_call(SYS_exit, 0); });
  while (read_field("/proc/self/status", "Threads:") > 1U) {
    NumberReader ids("/proc/self/task");
    while (const auto id = ids.next()) {
      if (*id != real_pid()) send_park_signal(*id);
    }
    const timespec interval{.tv_nsec = 200'000};
    ::nanosleep(&interval, nullptr);
  }
}

}  // namespace tocsin::image
