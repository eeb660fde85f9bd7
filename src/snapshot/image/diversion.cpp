#include "snapshot/image/diversion.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>

#include "snapshot/image/call_filter.hpp"
#include "snapshot/image/call_timeout.hpp"
#include "snapshot/image/clocks.hpp"
#include "snapshot/image/hidden_links.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/lookup_calls.hpp"
#include "snapshot/image/old_change_times.hpp"
#include "snapshot/image/old_ids.hpp"
#include "snapshot/image/old_inodes.hpp"
#include "snapshot/image/old_listings.hpp"
#include "snapshot/image/old_peers.hpp"
#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/old_senders.hpp"
#include "snapshot/image/priority_futex.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/processor_time.hpp"
#include "snapshot/image/renewals.hpp"
#include "snapshot/image/split_mappings.hpp"
#include "snapshot/image/timers.hpp"
#include "snapshot/image/tracer_hooks.hpp"
#include "snapshot/image/translator.hpp"
#include "snapshot/image/unblocked_call.hpp"

namespace tocsin::image {
namespace {

// What a system call does with the argument that its rule names.
enum class Use : std::uint8_t {
  returns_pid,
  returns_thread_id,
  returns_parent,
  takes_pid,
  takes_thread_id,
  takes_both,
  takes_clock,  // The clock of a thread's processor time is named after its id.
  reads_usage,
  makes_timer,
  takes_path,
  starts_thread,
  ends_thread,
  uses_priority_futex,
  waits_until,
  sets_timer,
  returns_status,
  lists_folder,
  makes_signalfd,
  copies_signalfd,
  reads_signalfd,
  remaps,
  uses_credentials,
};

struct Rule {
  Use use;
  std::size_t index;
  CallPattern pattern;
};

// For an argument that means the caller itself, or nothing, when it is zero.
constexpr Rule unless_zero(long number, Use use, std::uint32_t index = 0) {
  return {use, index, {number, {{{index, UINT32_MAX}}}}};
}

constexpr Rule for_priority_futex(std::uint32_t command) {
  return {Use::uses_priority_futex, 0, {SYS_futex, {{{1, 0x7f, command}}}}};
}

constexpr Rule for_credentials(long number, std::uint32_t option) {
  return {
      Use::uses_credentials, 0, {number, {{{1, UINT32_MAX, SOL_SOCKET}, {2, UINT32_MAX, option}}}}};
}

constexpr std::uint32_t negative = 1U << 31;
constexpr std::uint32_t futex_bitset_operations = 8;

// The first that matches applies. The tracer translates the other calls that have an id, and all of
// them once the process has executed another program (family/id_calls.hpp).
constexpr auto rules = std::to_array<Rule>({
    {Use::returns_pid, 0, {SYS_getpid}},
    {Use::returns_thread_id, 0, {SYS_gettid}},
    unless_zero(SYS_kill, Use::takes_pid),
    unless_zero(SYS_rt_sigqueueinfo, Use::takes_pid),
    unless_zero(SYS_prlimit64, Use::takes_pid),
    {Use::returns_parent, 0, {SYS_getppid}},
    unless_zero(SYS_tgkill, Use::takes_both),
    unless_zero(SYS_rt_tgsigqueueinfo, Use::takes_both),
    unless_zero(SYS_tkill, Use::takes_thread_id),
    unless_zero(SYS_sched_getaffinity, Use::takes_thread_id),
    unless_zero(SYS_sched_setaffinity, Use::takes_thread_id),
    unless_zero(SYS_sched_getparam, Use::takes_thread_id),
    unless_zero(SYS_sched_setparam, Use::takes_thread_id),
    unless_zero(SYS_sched_getscheduler, Use::takes_thread_id),
    unless_zero(SYS_sched_setscheduler, Use::takes_thread_id),
    unless_zero(SYS_getpriority, Use::takes_thread_id, 1),
    unless_zero(SYS_setpriority, Use::takes_thread_id, 1),
    {Use::makes_timer, 1, {SYS_timer_create}},
    unless_zero(SYS_open, Use::takes_path),
    unless_zero(SYS_openat, Use::takes_path, 1),
    unless_zero(SYS_set_robust_list, Use::starts_thread),
    {Use::ends_thread, 0, {SYS_exit}},
    {Use::takes_clock, 0, {SYS_clock_gettime}},
    {Use::reads_usage, 0, {SYS_getrusage}},
    {Use::reads_usage, 0, {SYS_times}},
    {Use::takes_clock, 0, {SYS_clock_getres, {{{0, negative}}}}},
    for_priority_futex(FUTEX_LOCK_PI),
    for_priority_futex(futex_lock_pi2),
    for_priority_futex(FUTEX_TRYLOCK_PI),
    for_priority_futex(FUTEX_UNLOCK_PI),
    {Use::waits_until, 2, {SYS_clock_nanosleep, {{{1, TIMER_ABSTIME}, {2, UINT32_MAX}}}}},
    {Use::waits_until, 3, {SYS_futex, {{{1, futex_bitset_operations}, {3, UINT32_MAX}}}}},
    {Use::waits_until, 3, {futex_waitv_number, {{{3, UINT32_MAX}}}}},
    {Use::sets_timer, 2, {SYS_timer_settime, {{{1, TIMER_ABSTIME}, {2, UINT32_MAX}}}}},
    {Use::sets_timer, 2, {SYS_timerfd_settime, {{{1, TIMER_ABSTIME}, {2, UINT32_MAX}}}}},
    {Use::returns_status, 1, {SYS_stat}},
    {Use::returns_status, 1, {SYS_lstat}},
    {Use::returns_status, 1, {SYS_fstat}},
    {Use::returns_status, 2, {SYS_newfstatat}},
    {Use::returns_status, 4, {SYS_statx}},
    {Use::lists_folder, 1, {SYS_getdents64}},
    {Use::lists_folder, 1, {SYS_getdents}},
    {Use::makes_signalfd, 0, {SYS_signalfd4}},
    {Use::copies_signalfd, 0, {SYS_dup}},
    {Use::copies_signalfd, 0, {SYS_dup2}},
    {Use::copies_signalfd, 0, {SYS_dup3}},
    {Use::copies_signalfd, 0, {SYS_fcntl, {{{}, {1, UINT32_MAX, F_DUPFD}}}}},
    {Use::copies_signalfd, 0, {SYS_fcntl, {{{}, {1, UINT32_MAX, F_DUPFD_CLOEXEC}}}}},
    {Use::reads_signalfd, 0, {SYS_read}},
    {Use::remaps, 0, {SYS_mremap}},
    for_credentials(SYS_getsockopt, SO_PEERCRED),
    for_credentials(SYS_setsockopt, SO_PASSCRED),
});

// The other calls with a deadline may give it in processor time, which is always behind.
bool needs_shifted_clocks(const Rule& rule) {
  return rule.pattern.number == SYS_timerfd_settime ||
         (rule.use == Use::waits_until && rule.pattern.number != SYS_clock_nanosleep);
}

// These calls are diverted only for the numbers that a signalfd has had.
bool uses_signalfd(const Rule& rule) {
  return rule.use == Use::copies_signalfd || rule.use == Use::reads_signalfd;
}

Mailbox* mailbox = nullptr;

long wait_in(const SystemCall& call, Caller caller) {
  while (true) {
    if (const auto result = call_unblocked(call, caller.blocked, caller.stack_pointer))
      return *result;
  }
}

long open_file(SystemCall call, std::size_t index, Caller caller) {
  // Only this first attempt shows that the path can be read.
  const long result = wait_in(call, caller);
  if (result == -EFAULT || is_fork()) return result;
  const auto own_path = real_path(reinterpret_cast<const char*>(call.arguments[index]));
  if (!own_path) return result;
  if (result >= 0) system_call(SYS_close, result);
  call.arguments[index] = as_argument(own_path->c_str());
  return tocsin_system_call(&call);
}

clockid_t real_clock(clockid_t clock) {
  return clock < 0 ? with_owner(clock, real_thread_id(owner_of_clock(clock))) : clock;
}

long wait_until(SystemCall call, std::size_t index, Caller caller) {
  const bool is_futex = call.number == SYS_futex;
  if (is_futex && (call.arguments[1] & 0x7f) == FUTEX_CMP_REQUEUE_PI) {
    return tocsin_system_call(&call);  // It has a count where the others have a deadline.
  }
  const auto named =
      static_cast<clockid_t>(call.arguments[call.number == futex_waitv_number ? 4 : 0]);
  const clockid_t clock = is_futex ? CLOCK_MONOTONIC : named;
  const timespec deadline = *reinterpret_cast<const timespec*>(call.arguments[index]);
  do {
    const timespec host_deadline = to_host_time(deadline, added_to_clock(clock));
    call.arguments[index] = as_argument(&host_deadline);
    if (const auto result = call_unblocked(call, caller.blocked, caller.stack_pointer))
      return *result;
  } while (!claim_pending_signal(caller.blocked).has_handler());
  return -EINTR;
}

void show_old_status(auto* status) {
  leave_out_hidden_links(*status, [](HiddenLinksQuery& query) {
    system_call(SYS_write, HiddenLinksQuery::address, &query, sizeof query);
  });
  show_old_change_time(*status);
  show_old_inode(*status);
}

long get_status(SystemCall call, std::size_t index) {
  call.arguments[5] = translated_status_mark;
  const long result = tocsin_system_call(&call);
  if (result < 0) return result;
  if (call.number == SYS_statx) {
    show_old_status(reinterpret_cast<struct statx*>(call.arguments[index]));
  } else {
    show_old_status(reinterpret_cast<struct stat*>(call.arguments[index]));
  }
  return result;
}

long list_folder(const SystemCall& call) {
  const std::span out(reinterpret_cast<std::byte*>(call.arguments[1]),
                      static_cast<unsigned>(call.arguments[2]));
  const std::optional<long> result = read_old_listing(static_cast<int>(call.arguments[0]), out);
  if (!result) return tocsin_system_call(&call);
  if (call.number == SYS_getdents && *result > 0) convert_to_getdents(out.first(*result));
  return *result;
}

void divert_uses_of(std::uint32_t descriptor) {
  std::array<CallPattern, rules.size()> patterns;
  std::size_t count = 0;
  for (const Rule& rule : rules) {
    if (!uses_signalfd(rule)) continue;
    patterns[count] = rule.pattern;
    patterns[count++].conditions[0] = {0, UINT32_MAX, descriptor};
  }
  install_call_filter({patterns.data(), count}, divert_flag);
}

// They only stop. Of two filters that stop a call the newer counts, so install this one first.
void stop_lookups() {
  std::array<CallPattern, lookup_calls.size()> patterns;
  std::size_t count = 0;
  for (const LookupCall& call : lookup_calls) {
    if (!call.opens) patterns[count++] = {call.number};
  }
  install_call_filter({patterns.data(), count}, 0);
}

long make_signalfd(const SystemCall& call) {
  const long result = tocsin_system_call(&call);
  SignalDescriptors& numbers = signal_descriptors();
  if (static_cast<std::size_t>(result) < numbers.size() && !numbers[result] &&
      is_signalfd(static_cast<int>(result))) {
    numbers.set(result);
    divert_uses_of(result);
  }
  return result;
}

long read_signalfd(const SystemCall& call, Caller caller) {
  std::optional<long> result;
  while (!(result = call_unblocked(call, caller.blocked, caller.stack_pointer))) {
    const SignalAction action = claim_pending_signal(caller.blocked);
    if (action.has_handler() && (action.flags & SA_RESTART) == 0) return -EINTR;
  }
  const auto size = static_cast<std::size_t>(std::max(*result, 0L));
  show_old_senders(static_cast<int>(call.arguments[0]),
                   {reinterpret_cast<std::byte*>(call.arguments[1]), size});
  return *result;
}

long translate(SystemCall call, const Rule& rule, Caller caller) {
  std::uint64_t& argument = call.arguments[rule.index];
  const auto id = static_cast<pid_t>(argument);
  sigevent event{};
  itimerspec setting{};
  switch (rule.use) {
    case Use::returns_pid:
      return own_known_pid();
    case Use::returns_thread_id:
      return system_call(SYS_gettid) == real_pid() ? own_known_pid() : own_known_id();
    case Use::takes_both:
      call.arguments[1] = real_thread_id(static_cast<pid_t>(call.arguments[1]));
      [[fallthrough]];
    case Use::takes_pid:
      argument = as_argument(real_pid_of(id));
      break;
    case Use::returns_parent:
      return known_parent_pid();
    case Use::takes_thread_id:
      argument = real_thread_id(id);
      break;
    case Use::takes_clock:
      argument = as_argument(real_clock(id));
      if (call.number == SYS_clock_getres) break;
      [[fallthrough]];
    case Use::reads_usage:
      return read_clock(call);
    case Use::makes_timer:
      call.arguments[0] = as_argument(real_clock(static_cast<clockid_t>(call.arguments[0])));
      if (argument == 0) break;
      event = *reinterpret_cast<const sigevent*>(argument);
      if (event.sigev_notify == SIGEV_THREAD_ID)
        event._sigev_un._tid = real_thread_id(event._sigev_un._tid);
      argument = as_argument(&event);
      break;
    case Use::takes_path:
      return open_file(call, rule.index, caller);
    case Use::starts_thread:
      avoid_old_ids();
      break;
    case Use::ends_thread:
      put_real_id_in_robust_mutexes();
      return 0;  // The translator makes this call, once it has left its stack.
    case Use::returns_status:
      return get_status(call, rule.index);
    case Use::makes_signalfd:
    case Use::copies_signalfd:
      return make_signalfd(call);
    case Use::reads_signalfd:
      return read_signalfd(call, caller);
    case Use::remaps:
      return remap_as_one(call);
    case Use::uses_credentials:
      return use_credentials(call);
    case Use::lists_folder:
      return list_folder(call);
    case Use::uses_priority_futex:
      return use_priority_futex(call, caller);
    case Use::waits_until:
      return wait_until(call, rule.index, caller);
    case Use::sets_timer:
      setting = *reinterpret_cast<const itimerspec*>(argument);
      if (setting.it_value.tv_sec == 0 && setting.it_value.tv_nsec == 0) break;  // It disarms.
      setting.it_value =
          to_host_time(setting.it_value, added_to_clock(clock_set_by(real_pid(), call)));
      argument = as_argument(&setting);
      break;
  }
  return tocsin_system_call(&call);
}

}  // namespace

// With signals blocked, no checkpoint can fall between the translation and the call.
extern "C" [[gnu::used]] long tocsin_translate(const SystemCall* call, Caller caller) {
  const Rule& rule =
      *std::ranges::find_if(rules, [&](const Rule& each) { return each.pattern.matches(*call); });
  return translate(*call, rule, caller);
}

bool can_divert() { return read_field("/proc/self/status", "TracerPid:") > 0U; }

Ticks time_of_reaped_children() { return mailbox != nullptr ? mailbox->reaped_children : Ticks{}; }

void divert_calls() {
  if (mailbox == nullptr) {
    // A process that a restored rank has forked has the mailbox of that rank's copy of this code.
    mailbox = reinterpret_cast<Mailbox*>(
        require_success(system_call(SYS_mmap, Mailbox::address, page_size, PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
                        "map its mailbox"));
  }
  *mailbox = {Mailbox::valid, as_argument(tocsin_translator), own_known_pid(), real_pid(),
              as_argument(&thread_aliases())};

  const bool stops_lookups = must_stop_lookups();
  if (stops_lookups) stop_lookups();
  std::array<CallPattern, rules.size()> patterns;
  std::size_t count = 0;
  for (const Rule& rule : rules) {
    if (uses_signalfd(rule)) continue;
    if (rule.use == Use::returns_status && !stops_lookups && !has_old_inodes() &&
        !has_old_change_times())
      continue;
    if (rule.use == Use::lists_folder && !has_old_listings()) continue;
    if (!needs_shifted_clocks(rule) || are_clocks_shifted()) patterns[count++] = rule.pattern;
  }
  install_call_filter({patterns.data(), count}, divert_flag);
  for (std::uint32_t number = 0; number < signal_descriptors().size(); ++number) {
    if (signal_descriptors()[number]) divert_uses_of(number);
  }
}

}  // namespace tocsin::image
