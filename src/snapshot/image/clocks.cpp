#include "snapshot/image/clocks.hpp"

#include <algorithm>
#include <atomic>

#include "base/coarse_clock.hpp"

namespace tocsin::image {
namespace {

constexpr std::int64_t second = 1'000'000'000;

std::array<std::atomic<std::int64_t>, shifted_clocks.size()> current_shifts;

std::int64_t read(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * second + time.tv_nsec;
}

std::int64_t look_up(const auto& shifts, clockid_t clock) {
  if (clock == CLOCK_MONOTONIC_COARSE) clock = CLOCK_MONOTONIC;
  if (clock == CLOCK_BOOTTIME_ALARM) clock = CLOCK_BOOTTIME;
  const auto* found = std::ranges::find(shifted_clocks, clock);
  if (found == shifted_clocks.end()) return 0;
  return shifts[found - shifted_clocks.begin()];
}

}  // namespace

std::int64_t shift_of(clockid_t clock) { return look_up(current_shifts, clock); }

std::int64_t shift_of(clockid_t clock, const ClockValues& shifts) { return look_up(shifts, clock); }

timespec shifted(timespec time, std::int64_t nanoseconds) {
  time.tv_nsec += nanoseconds % second + second;
  return {time.tv_sec + nanoseconds / second - 1 + time.tv_nsec / second, time.tv_nsec % second};
}

// The quickest of a few tries counts, since ranks' shifts differ by any delay between the readings.
ClockReadings ClockReadings::now() {
  ClockReadings best;
  std::uint64_t least_ns = UINT64_MAX;
  for (int attempt = 0; attempt < 4; ++attempt) {
    ClockReadings readings{.time_of_day_ns = read(CLOCK_REALTIME)};
    std::ranges::transform(shifted_clocks, readings.values.begin(), read);
    const std::uint64_t took_ns = read(CLOCK_REALTIME) - readings.time_of_day_ns;
    if (took_ns <= least_ns) best = readings;
    least_ns = std::min(least_ns, took_ns);
  }
  return best;
}

ClockValues shifts_from(const ClockReadings& saved) {
  const ClockReadings host = ClockReadings::now();
  const std::int64_t gap = std::max<std::int64_t>(host.time_of_day_ns - saved.time_of_day_ns, 0);
  ClockValues shifts{};
  bool is_needed = false;
  for (std::size_t index = 0; index < shifts.size(); ++index) {
    shifts[index] = saved.values[index] + gap - host.values[index];
    is_needed |= host.values[index] < saved.values[index];
  }
  // The readings are not taken at one instant, so a small step forwards is no reason to shift.
  return is_needed || shifts[0] < -second / 10 ? shifts : ClockValues{};
}

void set_shifts(const ClockValues& shifts) {
  std::ranges::copy(shifts, current_shifts.begin());
  coarse_clock_shift = Duration(shift_of(CLOCK_MONOTONIC));
}

bool are_clocks_shifted() { return shift_of(CLOCK_MONOTONIC) != 0; }

long shifted_clock_gettime(clockid_t clock, timespec* time) {
  // The thread may be saved between the two readings, and go on with another shift.
  while (true) {
    const std::int64_t shift = shift_of(clock);
    if (const long error = host_clock_gettime(clock, time); static_cast<int>(error) != 0)
      return error;
    if (shift != shift_of(clock)) continue;
    *time = shifted(*time, shift);
    return 0;
  }
}

timespec to_host_time(timespec instant, std::int64_t shift) {
  // No host has been up for thirty years, so that is a time of day, or means "never".
  const bool is_valid = instant.tv_sec >= 0 && instant.tv_nsec >= 0 && instant.tv_nsec < second;
  if (!is_valid || instant.tv_sec > 1'000'000'000) return instant;
  instant = shifted(instant, -shift);
  return instant.tv_sec > 0 || (instant.tv_sec == 0 && instant.tv_nsec > 0) ? instant
                                                                            : timespec{0, 1};
}

}  // namespace tocsin::image
