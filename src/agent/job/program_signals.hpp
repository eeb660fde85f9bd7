// Passes signals on to the ranks, once, whether they were sent to mpiexec alone or to every process
// of the job. Nothing shows whether a rank has had a signal. But mpiexec passes its own on to the
// agent in a way that the agent can recognize, so one that the agent gets itself was sent to all.
// See journal/bugs/signals-do-not-reach-ranks.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "agent/children/local_processes.hpp"

namespace tocsin::agent {

// For the signals that are meant for the program, such as SIGUSR1.
class SignalRelay {
 public:
  // `running_processes` returns null while the ranks are being started or restored.
  SignalRelay(EventLoop& loop, std::function<const LocalProcesses*()> running_processes);

 private:
  struct State {
    std::optional<Instant> sent_to_all;  // When that last happened.
    std::optional<Instant> relayed;      // When the signal came that the ranks are yet to get.
  };

  void on_signal(int signal, bool is_sent_to_all);
  void deliver_due();

  std::function<const LocalProcesses*()> running_processes_;
  std::map<int, State> states_;  // By signal.
  Timer timer_;
  IoWatcher signals_;
};

// Gives SIGTERM to the ranks that handle it, and waits for those to end.
class SigtermGrace {
 public:
  // `on_begun` is called if some rank here has a handler.
  SigtermGrace(const AgentContext& context, const LocalProcesses& processes,
               std::function<void()> on_begun);

  // Only the first call counts.
  void begin();
  [[nodiscard]] bool is_running() const { return timer_.running() && !processes_.is_terminated(); }
  [[nodiscard]] Duration longest() const;

 private:
  void tick();

  const AgentContext& context_;
  const LocalProcesses& processes_;
  std::function<void()> on_begun_;
  std::optional<Instant> began_;
  bool has_delivered_ = false;
  std::set<ProcessId> handlers_;
  Timer timer_;
};

}  // namespace tocsin::agent
