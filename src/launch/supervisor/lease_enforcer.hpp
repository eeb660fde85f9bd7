#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/time.hpp"
#include "launch/supervisor/shared_agent_state.hpp"
#include "snapshot/tracer/transfer_completion.hpp"

namespace tocsin::launch {

// Stops all processes below an agent while its lease has lapsed: ranks, wrappers and whatever they
// have started. The node may have been evicted by then, and their successors may be running. It is
// a thread of the supervisor, so that it works while the agent is frozen.
//
// Threads are held by ptrace. Unlike SIGSTOP, that sends no signal to them or to their parents, and
// nobody's SIGCONT undoes it. A process that cannot be traced gets SIGSTOP. Under --protect, every
// call that changes a file waits for the tracer, so only that is stopped.
//
// If the supervisor has been stopped too, a rank wakes it for just as long as this takes. Failing
// that, ranks stop themselves (board/lease_watchdog.hpp).
//
// The same hold is the brake (board/brake.hpp). That has to stop protected ranks that only compute,
// so each of their threads is also sent a signal, at which it waits for the tracer.
class LeaseEnforcer {
 public:
  struct Node {
    pid_t agent = 0;
    std::size_t index = 0;  // On this machine.
    SharedAgentState* state = nullptr;
  };

  LeaseEnforcer(const std::vector<Node>& nodes, bool is_protected, bool has_leases);

 private:
  struct Hold {
    Node node;
    Instant next_search = Instant::min();
    bool is_braked = false;
    std::set<pid_t> traced;        // Threads.
    std::vector<pid_t> signalled;  // Processes, parents first.
  };

  void run(const std::stop_token& stop);
  // Returns whether it found anything that was not stopped yet.
  bool stop_descendants(Hold& hold) const;
  [[nodiscard]] bool trace_threads(Hold& hold, pid_t process) const;
  void stop_again_if_woken(Instant now) const;
  void collect_stops();
  void on_stop(pid_t thread, int status);
  void release(Hold& hold);
  void let_go(pid_t thread, int signal);

  std::vector<Hold> holds_;
  bool is_protected_;
  bool has_leases_;
  std::map<pid_t, int> intercepted_;  // For each thread that has stopped, the signal it was to get.
  std::map<pid_t, snapshot::TransferCompletion> completions_;
  std::jthread thread_;
};

}  // namespace tocsin::launch
