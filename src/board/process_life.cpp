#include "board/process_life.hpp"

#include <algorithm>
#include <array>

namespace tocsin::board {
namespace {

// FileAges calls a file older where it is too close to tell, and a process may write one at once.
constexpr std::int64_t margin_ns = 20'000'000;

// By the wall clock, which needs no shift on another host.
struct Gap {
  std::int64_t from_ns = 0;
  std::int64_t until_ns = 0;
};

const Instant process_start = Clock::now();
std::array<Gap, 16> latest_gaps;
Duration time_stored{};

Instant instant_at(std::int64_t time_ns) {
  return now_with_time_stored() - std::chrono::nanoseconds(wall_clock_ns() - time_ns);
}

}  // namespace

Instant now_with_time_stored() { return Clock::now() + time_stored; }

void note_restored(std::int64_t saved_ns, Instant saved_at) {
  time_stored += std::chrono::nanoseconds(wall_clock_ns() - saved_ns) - (Clock::now() - saved_at);
  std::shift_right(latest_gaps.begin(), latest_gaps.end(), 1);
  latest_gaps.front() = {saved_ns, wall_clock_ns() - margin_ns};
}

bool was_written_in_this_life(const std::filesystem::path& file, FileAges& ages) {
  return ages.was_written_since(file, process_start) &&
         std::ranges::none_of(latest_gaps, [&](const Gap& gap) {
           return gap.from_ns != 0 && ages.was_written_since(file, instant_at(gap.from_ns)) &&
                  !ages.was_written_since(file, instant_at(gap.until_ns));
         });
}

}  // namespace tocsin::board
