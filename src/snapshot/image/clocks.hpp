// Keeps a process's monotonic clocks running on when it is restored on a host that was booted at
// another time. From then on they are shifted: readings, by way of the vDSO (vdso.hpp), and the
// deadlines that the process gives to the kernel, by diverting those calls (diversion.hpp).
//
// The library takes the shift off CLOCK_MONOTONIC_COARSE again (base/coarse_clock.hpp).
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <ctime>

namespace tocsin::image {

inline constexpr std::array<clockid_t, 3> shifted_clocks = {CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW,
                                                            CLOCK_BOOTTIME};

// In nanoseconds, for each of those clocks.
using ClockValues = std::array<std::int64_t, shifted_clocks.size()>;

struct ClockReadings {
  [[nodiscard]] static ClockReadings now();

  ClockValues values{};
  std::int64_t time_of_day_ns = 0;
};

// What to add to this host's clocks so that they go on from `saved`, with the time since then
// counted by the time of day. All zero if they do so by themselves.
[[nodiscard]] ClockValues shifts_from(const ClockReadings& saved);

void set_shifts(const ClockValues& shifts);
[[nodiscard]] bool are_clocks_shifted();
[[nodiscard]] std::int64_t shift_of(clockid_t clock);
[[nodiscard]] std::int64_t shift_of(clockid_t clock, const ClockValues& shifts);
[[nodiscard]] timespec shifted(timespec time, std::int64_t nanoseconds);

// Takes the place of the vDSO's clock_gettime, which it calls as `host_clock_gettime`.
long shifted_clock_gettime(clockid_t clock, timespec* time);
inline long (*host_clock_gettime)(clockid_t, timespec*) = nullptr;

// An instant on the process's clock, which is ahead by `shift`, as an instant on the host's.
[[nodiscard]] timespec to_host_time(timespec instant, std::int64_t shift);

}  // namespace tocsin::image
