// A new process and its threads have used no processor time. Programs subtract one reading from
// another, so a restored process adds what it had used, by diverting the calls (diversion.hpp).
#pragma once

#include <sys/resource.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/types.h>

#include <cstdint>
#include <tuple>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// A clock of processor time may be named after the id of a thread or a process. Zero for any other
// clock, and for the caller's own.
[[nodiscard]] constexpr pid_t owner_of_clock(clockid_t clock) {
  return clock < 0 ? ~(clock >> 3) : 0;
}
[[nodiscard]] constexpr clockid_t with_owner(clockid_t clock, pid_t id) {
  return ~id * 8 | (clock & 7);
}
// CLOCK_THREAD_CPUTIME_ID, named in that way.
inline constexpr clockid_t own_thread_clock = -2;

// The unit of times(2), and of /proc/PID/stat.
inline constexpr std::int64_t tick_ns = 10'000'000;

// Processor time in that unit.
struct Ticks {
  std::int64_t user = 0;
  std::int64_t system = 0;

  [[nodiscard]] Ticks operator+(Ticks other) const {
    return {user + other.user, system + other.system};
  }
  static auto fields(auto& self) { return std::tie(self.user, self.system); }
};

void add_ticks(rusage& usage, Ticks ticks);
void add_ticks(tms& times, Ticks own, Ticks children);

struct ProcessorTime {
  // Of the calling thread, as the program sees it.
  [[nodiscard]] static ProcessorTime of_thread();

  std::int64_t total_ns = 0;
  timeval user{};
  timeval system{};
};

void save_processor_time();
// In a restored process, before any thread goes on. The second is for each thread, by its real id.
void restore_processor_time();
void restore_processor_time(pid_t thread, const ProcessorTime& used);

// How far the process sees a clock ahead of the kernel. The id in its name is real.
[[nodiscard]] std::int64_t added_to_clock(clockid_t clock);

// Makes a call of clock_gettime, getrusage or times, whose ids are real, and adds to its result.
[[nodiscard]] long read_clock(const SystemCall& call);

}  // namespace tocsin::image
