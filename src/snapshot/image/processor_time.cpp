#include "snapshot/image/processor_time.hpp"

#include <sys/resource.h>
#include <sys/times.h>

#include <algorithm>
#include <array>
#include <span>

#include "snapshot/image/clocks.hpp"
#include "snapshot/image/diversion.hpp"
#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/parking.hpp"

namespace tocsin::image {
namespace {

constexpr clockid_t thread_clock_flag = 4;  // In a clock that is named after an id.

struct ProcessTimes {
  ProcessorTime own;
  ProcessorTime children;
};
ProcessTimes saved;
ProcessTimes added;

struct ThreadTime {
  pid_t id = 0;
  ProcessorTime added;
};
std::array<ThreadTime, thread_count_max + 1> threads;
std::size_t thread_count = 0;

ProcessorTime added_to_thread(long id) {
  const auto known = std::span(threads).first(thread_count);
  const auto found = std::ranges::find(known, id, &ThreadTime::id);
  return found != known.end() ? found->added : ProcessorTime{};
}

ProcessorTime added_to_usage(int who) {
  if (who == RUSAGE_THREAD) return added_to_thread(system_call(SYS_gettid));
  return who == RUSAGE_SELF ? added.own : added.children;
}

Ticks ticks_of(const ProcessorTime& used) {
  const auto convert = [](timeval time) {
    return (time.tv_sec * 1'000'000 + time.tv_usec) * 1000 / tick_ns;
  };
  return {convert(used.user), convert(used.system)};
}

ProcessorTime read(int who, clockid_t clock) {
  rusage usage{};
  timespec total{};
  std::ignore = read_clock({SYS_getrusage, {as_argument(who), as_argument(&usage)}});
  std::ignore = read_clock({SYS_clock_gettime, {as_argument(clock), as_argument(&total)}});
  return {total.tv_sec * 1'000'000'000 + total.tv_nsec, usage.ru_utime, usage.ru_stime};
}

}  // namespace

void add_ticks(rusage& usage, Ticks ticks) {
  const auto add = [](timeval& time, std::int64_t count) {
    const timespec sum = shifted({time.tv_sec, time.tv_usec * 1000}, count * tick_ns);
    time = {sum.tv_sec, sum.tv_nsec / 1000};
  };
  add(usage.ru_utime, ticks.user);
  add(usage.ru_stime, ticks.system);
}

void add_ticks(tms& times, Ticks own, Ticks children) {
  times.tms_utime += own.user;
  times.tms_stime += own.system;
  times.tms_cutime += children.user;
  times.tms_cstime += children.system;
}

ProcessorTime ProcessorTime::of_thread() { return read(RUSAGE_THREAD, CLOCK_THREAD_CPUTIME_ID); }

void save_processor_time() {
  saved = {read(RUSAGE_SELF, CLOCK_PROCESS_CPUTIME_ID),
           read(RUSAGE_CHILDREN, CLOCK_PROCESS_CPUTIME_ID)};
}

void restore_processor_time() {
  added = saved;
  thread_count = 0;
}

void restore_processor_time(pid_t thread, const ProcessorTime& used) {
  threads[thread_count++] = {thread, used};
}

std::int64_t added_to_clock(clockid_t clock) {
  // A fork has its parent's tables, but its own processor time has begun at zero.
  if (is_fork()) return shift_of(clock);
  if (clock == CLOCK_PROCESS_CPUTIME_ID) return added.own.total_ns;
  if (clock == CLOCK_THREAD_CPUTIME_ID) return added_to_usage(RUSAGE_THREAD).total_ns;
  if (clock >= 0) return shift_of(clock);
  const long id = owner_of_clock(clock);
  if ((clock & thread_clock_flag) != 0) {
    return added_to_thread(id != 0 ? id : system_call(SYS_gettid)).total_ns;
  }
  return id == 0 || id == system_call(SYS_getpid) ? added.own.total_ns : 0;
}

long read_clock(const SystemCall& call) {
  const long result = tocsin_system_call(&call);
  if (result < 0) return result;
  const auto which = static_cast<int>(call.arguments[0]);
  if (call.number == SYS_clock_gettime) {
    auto& time = *reinterpret_cast<timespec*>(call.arguments[1]);
    time = shifted(time, added_to_clock(which));
  } else if (call.number == SYS_getrusage && !is_fork()) {
    auto& usage = *reinterpret_cast<rusage*>(call.arguments[1]);
    const ProcessorTime used = added_to_usage(which);
    timeradd(&usage.ru_utime, &used.user, &usage.ru_utime);
    timeradd(&usage.ru_stime, &used.system, &usage.ru_stime);
    if (which == RUSAGE_CHILDREN) add_ticks(usage, time_of_reaped_children());
  } else if (call.number == SYS_times && call.arguments[0] != 0 && !is_fork()) {
    add_ticks(*reinterpret_cast<tms*>(call.arguments[0]), ticks_of(added.own),
              ticks_of(added.children) + time_of_reaped_children());
  }
  return call.number == SYS_times ? result + shift_of(CLOCK_MONOTONIC) / tick_ns : result;
}

}  // namespace tocsin::image
