#include "launch/supervisor/lease_enforcer.hpp"

#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <ranges>

#include "agent/children/process_table.hpp"
#include "base/interrupted_call.hpp"
#include "board/brake.hpp"
#include "board/priority.hpp"
#include "board/wakeups.hpp"

namespace tocsin::launch {
namespace {

constexpr Duration idle_interval = 250ms;
constexpr Duration holding_interval = 10ms;
// The agent may start a process, and somebody may continue one that SIGSTOP holds.
constexpr Duration search_interval = 250ms;
constexpr int stopped_at_call = SIGTRAP | 0x80;

std::atomic<bool> was_woken_by_rank;

void notice_wakeups() {
  struct sigaction action {};
  action.sa_sigaction = [](int, siginfo_t* info, void*) {
    was_woken_by_rank = info->si_code == SI_QUEUE;
  };
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  ::sigaction(SIGCONT, &action, nullptr);
}

// For `process` and all below it. A thread that is not traced, such as a keeper, would stay
// stopped.
void send_to_tracer(pid_t process, const std::vector<pid_t>& tracers) {
  for (const pid_t thread : agent::threads_of(process)) {
    if (std::ranges::count(tracers, agent::tracer_of(thread)) > 0)
      board::brake::send_to_tracer(process, thread);
    for (const pid_t child : agent::children_of_thread(thread)) send_to_tracer(child, tracers);
  }
}

}  // namespace

LeaseEnforcer::LeaseEnforcer(const std::vector<Node>& nodes, bool is_protected, bool has_leases)
    : is_protected_(is_protected), has_leases_(has_leases) {
  for (const Node& node : nodes) holds_.push_back({node});
  notice_wakeups();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void LeaseEnforcer::run(const std::stop_token& stop) {
  board::raise_priority();
  board::wakeups::shorten_slice();
  const std::stop_callback wake(stop, board::brake::note_change);
  bool has_braked = false;  // A thread may stop for a hold long after that has ended.
  for (std::uint32_t changes = 0; !stop.stop_requested();) {
    collect_stops();
    const Instant now = Clock::now();
    Instant next = now + (has_leases_ || has_braked ? idle_interval : 1h);
    for (Hold& hold : holds_) {
      const bool is_braked = board::brake::holds(hold.node.index);
      has_braked |= is_braked;
      if (std::exchange(hold.is_braked, is_braked) != is_braked) hold.next_search = now;
      const Instant lease = is_braked     ? now
                            : has_leases_ ? hold.node.state->lease()
                                          : Instant::max();
      next = std::min(next, now < lease ? lease : now + holding_interval);
      if (now < lease) {
        release(hold);
      } else if (now >= hold.next_search) {
        // What was still running during one search may have forked behind it.
        hold.next_search = stop_descendants(hold) ? now : now + search_interval;
      }
    }
    stop_again_if_woken(now);
    if (!completions_.empty()) next = std::min(next, now + holding_interval);
    board::brake::await_change(changes, next - Clock::now());
  }
}

// Whoever stopped this process must find it so: a shell's `fg` does not continue a job that it
// takes to be running. An agent whose processes are held continues it in any case.
void LeaseEnforcer::stop_again_if_woken(Instant now) const {
  const auto is_searching = [now](const Hold& hold) { return hold.next_search == now; };
  if (std::ranges::any_of(holds_, is_searching) || !was_woken_by_rank.exchange(false)) return;
  const auto has_lapsed = [now](const Hold& hold) { return now >= hold.node.state->lease(); };
  if (std::ranges::any_of(holds_, has_lapsed)) ::kill(::getpid(), SIGSTOP);
}

bool LeaseEnforcer::stop_descendants(Hold& hold) const {
  const std::size_t before = hold.traced.size() + hold.signalled.size();
  hold.node.state->set_held(true);
  std::vector<pid_t> processes;
  // The tracer is the child of a thread of its own, and all else descends from the main one.
  for (const pid_t thread : agent::threads_of(hold.node.agent)) {
    const bool is_main = thread == hold.node.agent;
    if (is_main != is_protected_)
      std::ranges::copy(agent::children_of_thread(thread), std::back_inserter(processes));
  }
  for (std::size_t index = 0; index < processes.size(); ++index) {
    const pid_t process = processes[index];
    if (is_protected_ || !trace_threads(hold, process)) {
      if (std::ranges::count(hold.signalled, process) == 0) hold.signalled.push_back(process);
      ::kill(process, SIGSTOP);
    }
    for (const pid_t thread : agent::threads_of(process)) {
      std::ranges::copy(agent::children_of_thread(thread), std::back_inserter(processes));
    }
  }
  if (is_protected_ && hold.is_braked) send_to_tracer(hold.node.agent, processes);
  return hold.traced.size() + hold.signalled.size() > before;
}

bool LeaseEnforcer::trace_threads(Hold& hold, pid_t process) const {
  return std::ranges::all_of(agent::threads_of(process), [&](pid_t thread) {
    if (intercepted_.contains(thread)) return true;
    if (completions_.contains(thread)) {
      hold.traced.insert(thread);  // It stops at the end of its call.
      return true;
    }
    // This fails if the thread is still traced from an earlier search, and then the next call
    // works.
    ::ptrace(PTRACE_SEIZE, thread, nullptr, long{PTRACE_O_TRACESYSGOOD});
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
    if (WIFSTOPPED(status)) {
      on_stop(thread, status);
    } else {
      intercepted_.erase(thread);
      completions_.erase(thread);
    }
  }
}

void LeaseEnforcer::on_stop(pid_t thread, int status) {
  const bool is_at_call = WSTOPSIG(status) == stopped_at_call;
  const bool is_event = status >> 16 != 0;
  // The program would have known nothing of these, had it not been traced. A thread has such a trap
  // still to take if it was interrupted again before its stop was collected.
  const bool is_idle = !is_at_call && (is_event ? WSTOPSIG(status) == SIGTRAP
                                                : agent::ignores(thread, WSTOPSIG(status)));
  const int signal = is_at_call || is_event || is_idle ? 0 : WSTOPSIG(status);
  const bool is_held =
      std::ranges::any_of(holds_, [=](const Hold& hold) { return hold.traced.contains(thread); });
  if (const auto found = completions_.find(thread); found != completions_.end()) {
    const snapshot::TransferCompletion::Step step = found->second.on_stop(is_at_call);
    if (step == snapshot::TransferCompletion::Step::running) return;
    completions_.erase(found);
    if (step == snapshot::TransferCompletion::Step::cut_short && !is_held && !is_idle) {
      ::ptrace(PTRACE_DETACH, thread, nullptr, signal);
      return;
    }
  }
  restart_interrupted_call(thread);
  if (is_held) {
    intercepted_[thread] = signal;
  } else {
    let_go(thread, signal);
  }
}

void LeaseEnforcer::release(Hold& hold) {
  // Children first, so that no parent finds one stopped.
  for (const pid_t process : hold.signalled | std::views::reverse) ::kill(process, SIGCONT);
  for (const pid_t thread : hold.traced) {
    if (const auto stopped = intercepted_.extract(thread)) let_go(thread, stopped.mapped());
  }
  hold = {hold.node};
  hold.node.state->set_held(!completions_.empty());
}

void LeaseEnforcer::let_go(pid_t thread, int signal) {
  if (const auto completion =
          signal == 0 ? snapshot::TransferCompletion::begin(thread) : std::nullopt) {
    completions_.emplace(thread, *completion);
  } else {
    ::ptrace(PTRACE_DETACH, thread, nullptr, signal);
  }
}

}  // namespace tocsin::launch
