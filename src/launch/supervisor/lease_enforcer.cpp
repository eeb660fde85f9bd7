#include "launch/supervisor/lease_enforcer.hpp"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <ranges>

#include "agent/children/process_table.hpp"
#include "base/unseen_stop.hpp"
#include "board/priority.hpp"

namespace tocsin::launch {
namespace {

constexpr Duration idle_interval = 250ms;
constexpr Duration holding_interval = 10ms;
// The agent may start a process, and somebody may continue one that SIGSTOP holds.
constexpr Duration search_interval = 250ms;

}  // namespace

LeaseEnforcer::LeaseEnforcer(const std::vector<Node>& nodes, bool may_trace)
    : may_trace_(may_trace) {
  for (const Node& node : nodes) holds_.push_back({node});
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void LeaseEnforcer::run(const std::stop_token& stop) {
  board::raise_priority();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  while (!stop.stop_requested()) {
    collect_stops();
    const Instant now = Clock::now();
    Instant next = now + idle_interval;
    for (Hold& hold : holds_) {
      const Instant lease = hold.node.state->lease();
      next = std::min(next, now < lease ? lease : now + holding_interval);
      if (now < lease) {
        release(hold);
      } else if (now >= hold.next_search) {
        // What was still running during one search may have forked behind it.
        hold.next_search = stop_descendants(hold) ? now : now + search_interval;
      }
    }
    stopping.wait_until(lock, stop, next, [] { return false; });
  }
}

bool LeaseEnforcer::stop_descendants(Hold& hold) const {
  const std::size_t before = hold.traced.size() + hold.signalled.size();
  // This leaves out the tracer, which is the child of another of the agent's threads.
  std::vector<pid_t> processes = agent::children_of_thread(hold.node.agent);
  for (std::size_t index = 0; index < processes.size(); ++index) {
    const pid_t process = processes[index];
    if (!may_trace_ || !trace_threads(hold, process)) {
      if (std::ranges::count(hold.signalled, process) == 0) hold.signalled.push_back(process);
      ::kill(process, SIGSTOP);
    }
    for (const pid_t thread : agent::threads_of(process)) {
      std::ranges::copy(agent::children_of_thread(thread), std::back_inserter(processes));
    }
  }
  return hold.traced.size() + hold.signalled.size() > before;
}

bool LeaseEnforcer::trace_threads(Hold& hold, pid_t process) const {
  return std::ranges::all_of(agent::threads_of(process), [&](pid_t thread) {
    if (intercepted_.contains(thread)) return true;
    // This fails if the thread is still traced from an earlier search, and then the next call
    // works.
    ::ptrace(PTRACE_SEIZE, thread, nullptr, nullptr);
    if (::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) != 0)
      return !agent::has_memory(thread);
    hold.traced.insert(thread);
    return true;
  });
}

// This also passes on the exits of traced processes, which their parents cannot reap until then.
void LeaseEnforcer::collect_stops() {
  int status = 0;
  for (pid_t thread = 0; (thread = ::waitpid(-1, &status, WNOHANG | __WALL | __WNOTHREAD)) > 0;) {
    if (!WIFSTOPPED(status)) {
      intercepted_.erase(thread);
      continue;
    }
    const bool is_for_signal = status >> 16 == 0;
    const int signal = is_for_signal ? WSTOPSIG(status) : 0;
    restart_interrupted_call(thread);
    if (std::ranges::any_of(holds_,
                            [=](const Hold& hold) { return hold.traced.contains(thread); })) {
      intercepted_[thread] = signal;
    } else {
      ::ptrace(PTRACE_DETACH, thread, nullptr, signal);  // It was in a long call until its release.
    }
  }
}

void LeaseEnforcer::release(Hold& hold) {
  // Children first, so that no parent finds one stopped.
  for (const pid_t process : hold.signalled | std::views::reverse) continue_unseen(process);
  for (const pid_t thread : hold.traced) {
    if (const auto stopped = intercepted_.extract(thread)) {
      ::ptrace(PTRACE_DETACH, thread, nullptr, stopped.mapped());
    }
  }
  hold = {hold.node};
}

}  // namespace tocsin::launch
