#include "agent/protect/deadlock_check.hpp"

#include <algorithm>
#include <ranges>

#include "base/processor_time.hpp"
#include "board/brake.hpp"

namespace tocsin::agent {
namespace {

// One thread may sleep in MPI while another computes. A process whose threads all sleep still wakes
// a few times a second, which takes far less processor time than this.
Duration processor_time_when_asleep(Duration elapsed) { return 10ms + elapsed / 50; }

}  // namespace

bool DeadlockCheck::is_blocked(const LocalProcesses& processes) {
  // The brake may have stopped a process that was about to wake.
  if (board::brake::is_applied()) return false;
  Sample sample;
  for (const Process& process : processes.processes() | std::views::values) {
    const Instant since = process.slot().blocked_since;
    if (since == Instant()) return false;
    sample.blocked_since[process.id()] = since;
    sample.processor_time[process.id()] = processor_time(process.pid());
  }
  if (!first_) first_ = sample;
  return sample.blocked_since == first_->blocked_since &&
         std::ranges::all_of(sample.processor_time, [&](const auto& entry) {
           return entry.second - first_->processor_time.at(entry.first) <
                  processor_time_when_asleep(sample.taken - first_->taken);
         });
}

}  // namespace tocsin::agent
