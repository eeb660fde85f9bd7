#include "snapshot/family/clock_calls.hpp"

#include <linux/futex.h>

#include <algorithm>

#include "snapshot/family/stopped_call.hpp"
#include "snapshot/image/call_timeout.hpp"
#include "snapshot/image/priority_futex.hpp"
#include "snapshot/image/timers.hpp"

namespace tocsin::snapshot::family {
namespace {

std::int64_t lead_of(clockid_t clock, const ClockLeads& leads) {
  return clock == CLOCK_PROCESS_CPUTIME_ID ? (leads.own.user + leads.own.system) * image::tick_ns
                                           : image::shift_of(clock, leads.shifts);
}

bool has_monotonic_deadline(int futex_operation) {
  const int command = futex_operation & ~FUTEX_PRIVATE_FLAG;
  return command == FUTEX_WAIT_BITSET || command == FUTEX_WAIT_REQUEUE_PI ||
         command == image::futex_lock_pi2;
}

bool shift_deadline(pid_t thread, user_regs_struct& call, unsigned long long& argument,
                    std::int64_t lead) {
  if (lead == 0) return false;
  edit_argument<timespec>(thread, call, argument,
                          [&](timespec& time) { time = image::to_host_time(time, lead); });
  return true;
}

bool shift_timer(pid_t thread, user_regs_struct& call, const ClockLeads& leads) {
  const std::int64_t lead = lead_of(image::clock_set_by(thread, call_in(call)), leads);
  if (lead == 0) return false;
  edit_argument<itimerspec>(thread, call, call.rdx, [&](itimerspec& setting) {
    const bool disarms = setting.it_value.tv_sec == 0 && setting.it_value.tv_nsec == 0;
    if (!disarms) setting.it_value = image::to_host_time(setting.it_value, lead);
  });
  return true;
}

}  // namespace

bool uses_clock(const user_regs_struct& call) {
  constexpr auto numbers = std::to_array<std::uint64_t>(
      {SYS_clock_gettime, SYS_getrusage, SYS_times, SYS_clock_nanosleep, SYS_futex,
       image::futex_waitv_number, SYS_timer_settime, SYS_timerfd_settime});
  return std::ranges::count(numbers, call.orig_rax) > 0;
}

bool put_host_times(pid_t thread, user_regs_struct& call, const ClockLeads& leads) {
  const bool is_absolute = (call.rsi & TIMER_ABSTIME) != 0;
  switch (call.orig_rax) {
    case SYS_clock_gettime:
      return lead_of(static_cast<clockid_t>(call.rdi), leads) != 0;
    case SYS_getrusage:
    case SYS_times:
      return true;
    case SYS_clock_nanosleep:
      return is_absolute && shift_deadline(thread, call, call.rdx,
                                           lead_of(static_cast<clockid_t>(call.rdi), leads));
    case SYS_futex:
      return has_monotonic_deadline(static_cast<int>(call.rsi)) &&
             shift_deadline(thread, call, call.r10, lead_of(CLOCK_MONOTONIC, leads));
    case image::futex_waitv_number:
      return call.r10 != 0 && shift_deadline(thread, call, call.r10,
                                             lead_of(static_cast<clockid_t>(call.r8), leads));
    case SYS_timer_settime:
    case SYS_timerfd_settime:
      return is_absolute && shift_timer(thread, call, leads);
    default:
      return false;
  }
}

void put_known_times(pid_t thread, user_regs_struct& call, const ClockLeads& leads) {
  if (static_cast<long>(call.rax) < 0) return;
  const auto which = static_cast<int>(call.rdi);
  if (call.orig_rax == SYS_clock_gettime) {
    edit_result<timespec>(thread, call.rsi, [&](timespec& time) {
      time = image::shifted(time, lead_of(which, leads));
    });
  } else if (call.orig_rax == SYS_getrusage && which != RUSAGE_THREAD) {
    edit_result<rusage>(thread, call.rsi, [&](rusage& usage) {
      image::add_ticks(usage, which == RUSAGE_SELF ? leads.own : leads.children);
    });
  } else if (call.orig_rax == SYS_times) {
    edit_result<tms>(thread, call.rdi,
                     [&](tms& times) { image::add_ticks(times, leads.own, leads.children); });
    call.rax += lead_of(CLOCK_MONOTONIC, leads) / image::tick_ns;
  }
}

}  // namespace tocsin::snapshot::family
