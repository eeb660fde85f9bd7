#include "agent/job/abort_grace.hpp"

#include <algorithm>
#include <utility>

#include "agent/children/process_table.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration grace = 1s;
// Time is counted in ticks, so that it stands still while the agent itself gets no core.
constexpr Duration interval = 100ms;

}  // namespace

AbortGrace::AbortGrace(EventLoop& loop, LocalProcesses& local_processes)
    : local_processes_(local_processes), timer_(loop, [this] { tick(); }) {}

void AbortGrace::start() {
  if (ticks_ == 0 && !timer_.running()) timer_.start(interval);
}

void AbortGrace::tick() {
  const Duration elapsed = ++ticks_ * interval;
  bool is_over = elapsed >= grace;
  for (const auto& [slot, process] : local_processes_.processes()) {
    if (!process.has_ended() && process.stage() < ExitRecord::Stage::finalizing)
      is_over &= charge(process);
  }
  if (is_over || elapsed >= longest) return local_processes_.terminate();
  timer_.start(interval);
}

bool AbortGrace::charge(const Process& process) {
  if (process.pid() == 0) return false;  // It is still being started.
  const Activity activity = activity_from(process.pid());
  Account& account = accounts_.try_emplace(process.id(), activity.processor_time).first->second;
  const Duration ran =
      activity.processor_time - std::exchange(account.processor_time, activity.processor_time);
  account.used += activity.is_busy ? std::clamp(ran, Duration::zero(), interval) : interval;
  return account.used >= grace;
}

}  // namespace tocsin::agent
