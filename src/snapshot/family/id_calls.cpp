#include "snapshot/family/id_calls.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <climits>

#include "snapshot/family/named_pids.hpp"
#include "snapshot/family/proc_text.hpp"
#include "snapshot/family/stopped_call.hpp"
#include "snapshot/image/signals.hpp"
#include "snapshot/image/tracer_hooks.hpp"

namespace tocsin::snapshot::family {
namespace {

// What an argument names.
enum Id : std::uint8_t {
  none,
  process,  // Or a group, if it is below -1.
  thread,
  owned_clock,   // That of a thread's or a process's processor time has the id in its number.
  event,         // It points to a sigevent.
  signal_owner,  // It points to an f_owner_ex.
};

constexpr long clone3_number = 435;  // Older headers lack it.

constexpr std::uint32_t io_priority_of_thread = 1;  // IOPRIO_WHO_PROCESS.
constexpr std::uint32_t io_priority_of_group = 2;   // IOPRIO_WHO_PGRP.

struct IdCall {
  image::CallPattern pattern;
  std::array<Id, 3> arguments{};
  bool returns_id = false;
};

constexpr image::CallPattern with_argument(long number, std::uint32_t index, std::uint32_t value) {
  return {number, {{{index, UINT32_MAX, value}}}};
}

constexpr image::CallPattern unless_zero(long number) { return {number, {{{0, UINT32_MAX}}}}; }

constexpr image::CallPattern if_negative(long number) { return {number, {{{0, 1U << 31}}}}; }

// See image/diversion.cpp.
constexpr auto diverted = std::to_array<IdCall>({
    {{SYS_getpid}},
    {{SYS_gettid}},
    {{SYS_getppid}},
    {{SYS_kill}, {process}},
    {{SYS_rt_sigqueueinfo}, {process}},
    {{SYS_prlimit64}, {process}},
    {{SYS_tgkill}, {process, thread}},
    {{SYS_rt_tgsigqueueinfo}, {process, thread}},
    {{SYS_tkill}, {thread}},
    {{SYS_sched_getaffinity}, {thread}},
    {{SYS_sched_setaffinity}, {thread}},
    {{SYS_sched_getparam}, {thread}},
    {{SYS_sched_setparam}, {thread}},
    {{SYS_sched_getscheduler}, {thread}},
    {{SYS_sched_setscheduler}, {thread}},
    {{SYS_getpriority, {{{0, PRIO_USER, 0}}}}, {none, thread}},
    {{SYS_setpriority, {{{0, PRIO_USER, 0}}}}, {none, thread}},
    {if_negative(SYS_clock_gettime), {owned_clock}},
    {if_negative(SYS_clock_getres), {owned_clock}},
    {{SYS_timer_create}, {owned_clock, event}},
    {{SYS_getsockopt, {{{1, UINT32_MAX, SOL_SOCKET}, {2, UINT32_MAX, SO_PEERCRED}}}}, {}, true},
});

constexpr auto undiverted = std::to_array<IdCall>({
    {{SYS_wait4}, {process}, true},
    {with_argument(SYS_waitid, 0, P_PID), {none, process}, true},
    {with_argument(SYS_waitid, 0, P_PGID), {none, process}, true},
    {{SYS_waitid}, {}, true},
    {{SYS_getpgid}, {process}, true},
    {{SYS_getsid}, {process}, true},
    {{SYS_getpgrp}, {}, true},
    {{.number = SYS_setsid, .passes_if_marked = true}, {}, true},  // A keeper has no tracer.
    {{SYS_setpgid}, {process, process}},
    {{image::pidfd_open_number}, {process}},
    {unless_zero(SYS_migrate_pages), {process}},
    {unless_zero(SYS_move_pages), {process}},
    {{SYS_perf_event_open}, {none, thread}},
    {unless_zero(SYS_sched_getattr), {thread}},
    {unless_zero(SYS_sched_setattr), {thread}},
    {unless_zero(SYS_sched_rr_get_interval), {thread}},
    {unless_zero(SYS_get_robust_list), {thread}},
    {with_argument(SYS_ioprio_get, 0, io_priority_of_thread), {none, thread}},
    {with_argument(SYS_ioprio_set, 0, io_priority_of_thread), {none, thread}},
    {with_argument(SYS_ioprio_get, 0, io_priority_of_group), {none, process}},
    {with_argument(SYS_ioprio_set, 0, io_priority_of_group), {none, process}},
    {{SYS_kcmp}, {thread, thread}},
    {{SYS_ptrace}, {none, thread}},
    {{SYS_process_vm_readv}, {thread}},
    {{SYS_process_vm_writev}, {thread}},
    {with_argument(SYS_fcntl, 1, F_SETOWN), {none, none, process}},
    {with_argument(SYS_fcntl, 1, F_SETOWN_EX), {none, none, signal_owner}},
    {with_argument(SYS_fcntl, 1, F_GETOWN), {}, true},
    {with_argument(SYS_fcntl, 1, F_GETOWN_EX), {}, true},
    {with_argument(SYS_fcntl, 1, F_GETLK), {}, true},
    {with_argument(SYS_fcntl, 1, F_OFD_GETLK), {}, true},
});

const IdCall* find_call(const user_regs_struct& registers) {
  const image::SystemCall call = call_in(registers);
  for (const auto list : {std::span<const IdCall>(diverted), std::span<const IdCall>(undiverted)}) {
    const auto found =
        std::ranges::find_if(list, [&](const IdCall& each) { return each.pattern.matches(call); });
    if (found != list.end()) return &*found;
  }
  return nullptr;
}

// Empty unless the call only asks for an id that the tracer knows.
std::optional<pid_t> answer_to(pid_t caller, long number, const IdView& view) {
  if (number == SYS_getppid)
    return view.known_pid(ProcessStatus::of(caller)[ProcessStatus::parent]);
  if (number == SYS_getpid || (number == SYS_gettid && caller == view.process))
    return view.known_pid(view.process);
  return std::nullopt;
}

void put_real_id(pid_t caller, const user_regs_struct& call, unsigned long long& argument, Id kind,
                 const IdView& view) {
  const auto id = static_cast<pid_t>(argument);
  if (kind == process && id > 0) argument = view.real_id(id);
  if (kind == process && id < -1 && id != INT_MIN) argument = -view.real_id(-id);
  if (kind == thread && id > 0) argument = view.real_thread_id(id);
  if (kind == owned_clock && image::owner_of_clock(id) > 0)
    argument = image::with_owner(id, view.real_thread_id(image::owner_of_clock(id)));
  if (kind == signal_owner) {
    edit_argument<f_owner_ex>(caller, call, argument, [&](f_owner_ex& copy) {
      if (copy.pid > 0) copy.pid = view.real_thread_id(copy.pid);
    });
  }
  if (kind != event) return;
  edit_argument<sigevent>(caller, call, argument, [&](sigevent& copy) {
    if (copy.sigev_notify == SIGEV_THREAD_ID)
      copy._sigev_un._tid = view.real_thread_id(copy._sigev_un._tid);
  });
}

// For fcntl(2): the owner of a lock, or the receiver of a file's signals.
void put_known_owner(pid_t caller, user_regs_struct& call, const IdView& view) {
  const auto command = static_cast<int>(call.rsi);
  if (command == F_GETOWN && call.rax > 0) call.rax = view.known_pid(static_cast<pid_t>(call.rax));
  if (command == F_GETOWN_EX) {
    edit_result<f_owner_ex>(caller, call.rdx, [&](f_owner_ex& owner) {
      if (owner.pid > 0) owner.pid = view.known_pid(owner.pid);
    });
  }
  if (command != F_GETLK && command != F_OFD_GETLK) return;
  edit_result<struct flock>(caller, call.rdx, [&](struct flock& lock) {
    if (lock.l_type != F_UNLCK && lock.l_pid > 0) lock.l_pid = view.known_pid(lock.l_pid);
  });
}

// A translator does this itself.
void put_known_senders(pid_t caller, const user_regs_struct& read, const IdView& view) {
  if (image::translates_its_calls(caller) ||
      path_of(caller, static_cast<int>(read.rdi)) != "anon_inode:[signalfd]")
    return;
  for (std::uint64_t offset = 0; offset < read.rax; offset += sizeof(signalfd_siginfo)) {
    edit_result<signalfd_siginfo>(caller, read.rsi + offset, [&](signalfd_siginfo& info) {
      if (image::has_real_sender(static_cast<int>(info.ssi_signo), info.ssi_code))
        info.ssi_pid = view.known_pid(static_cast<pid_t>(info.ssi_pid));
    });
  }
}

}  // namespace

void edit_credentials(pid_t caller, const user_regs_struct& call,
                      const std::function<pid_t(pid_t)>& edit) {
  const std::optional<msghdr> message = read_remote<msghdr>(caller, call.rsi);
  if (!message || message->msg_controllen < CMSG_LEN(sizeof(ucred)) || is_raw(caller, call)) return;
  for (std::uint64_t offset = 0; offset + CMSG_LEN(sizeof(ucred)) <= message->msg_controllen;) {
    const std::uint64_t address = image::as_argument(message->msg_control) + offset;
    cmsghdr header{};
    if (!read_remote(caller, address, &header, sizeof header) || header.cmsg_len < sizeof header ||
        header.cmsg_len > INT_MAX)
      return;
    if (header.cmsg_level == SOL_SOCKET && header.cmsg_type == SCM_CREDENTIALS) {
      edit_result<pid_t>(caller, address + CMSG_LEN(0), [&](pid_t& pid) {
        if (pid > 0) pid = edit(pid);
      });
    }
    offset += CMSG_ALIGN(header.cmsg_len);
  }
}

std::vector<image::CallPattern> undiverted_id_calls() {
  std::vector<image::CallPattern> patterns(undiverted.size());
  std::ranges::transform(undiverted, patterns.begin(), &IdCall::pattern);
  return patterns;
}

std::vector<image::CallPattern> diverted_id_calls() {
  std::vector<image::CallPattern> patterns(diverted.size());
  std::ranges::transform(diverted, patterns.begin(), &IdCall::pattern);
  return patterns;
}

bool has_known_ids(pid_t caller, const user_regs_struct& call) {
  return find_call(call) != nullptr && !is_raw(caller, call);
}

bool put_real_ids(pid_t caller, user_regs_struct& call, const IdView& view) {
  const image::SystemCall original = call_in(call);
  if (const std::optional<pid_t> answer = answer_to(caller, original.number, view)) {
    call.orig_rax = -1;  // The kernel skips the call, and leaves its result as it finds it.
    call.rax = *answer;
    return false;
  }
  const IdCall& known = *find_call(call);
  for (std::size_t index = 0; index < known.arguments.size(); ++index)
    put_real_id(caller, call, call.*argument_registers[index], known.arguments[index], view);
  return known.returns_id || call_in(call).arguments != original.arguments;
}

void put_known_ids(pid_t caller, user_regs_struct& call, const IdView& view) {
  if (static_cast<long>(call.rax) < 0) return;
  const auto show_sender = [&](siginfo_t& info) {
    if (image::has_real_sender(info.si_signo, info.si_code))
      info.si_pid = view.known_pid(info.si_pid);
  };
  switch (call.orig_rax) {
    case SYS_waitid:
      return edit_result<siginfo_t>(caller, call.rdx, show_sender);
    case SYS_rt_sigtimedwait:
      if (!is_raw(caller, call)) edit_result<siginfo_t>(caller, call.rsi, show_sender);
      return;
    case SYS_read:
      return put_known_senders(caller, call, view);
    case SYS_getsockopt:
      if (read_remote<socklen_t>(caller, call.r8) < sizeof(pid_t)) return;
      return edit_result<pid_t>(caller, call.r10, [&](pid_t& pid) {
        if (pid > 0) pid = view.known_pid(pid);
      });
    case SYS_fcntl:
      return put_known_owner(caller, call, view);
    case SYS_fork:
    case SYS_vfork:
    case SYS_clone:
    case clone3_number:
    case SYS_wait4:
    case SYS_getpgid:
    case SYS_getsid:
    case SYS_getpgrp:
    case SYS_setsid:
      call.rax = view.known_pid(static_cast<pid_t>(call.rax));
      return;
    default:
      return;
  }
}

}  // namespace tocsin::snapshot::family
