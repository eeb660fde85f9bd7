#pragma once

#include <functional>
#include <string>
#include <vector>

#include "agent/children/kill_guard.hpp"
#include "agent/context.hpp"

namespace tocsin::agent {

// Ends what a node's processes have left running, once they are gone.
//
// Most of it would run for ever, as a monitor does, and is killed after a moment. But a filter,
// which reads a pipe that the job has made, holds results, and ends by itself when its writers
// have. So it is waited for, unless it stays idle for the outage timeout.
class Leftovers {
 public:
  using Handler = std::function<void(const std::string& names)>;

  Leftovers(const AgentContext& context, Handler on_filters_killed);

  // Keeps the process group of an ended process alive until then.
  void add_group(KillGuard group) { groups_.push_back(std::move(group)); }
  // The ranks are in MPI_Finalize. A pipe that has no writer even now is a here-document or the
  // like.
  void on_finalizing();
  // `input` is the pipe that feeds rank 0, or -1. It is not the job's own.
  void begin_sweeping(int input);
  void stop_sweeping();
  // The attempt has failed, so nothing is worth waiting for.
  void abandon();
  // Something that has been killed has not exited within the outage timeout.
  [[nodiscard]] bool is_stuck() const { return stuck_for_ >= context_.settings.outage_timeout; }

 private:
  void sweep();
  void await_killed();
  [[nodiscard]] bool is_filter(pid_t pid) const;

  const AgentContext& context_;
  Handler on_filters_killed_;
  std::vector<KillGuard> groups_;
  std::vector<ino_t> ended_pipes_;
  std::vector<ino_t> given_pipes_;
  bool is_abandoned_ = false;
  // Sums of intervals, so that a pause of the agent adds nothing.
  Duration idle_for_{};
  Duration stuck_for_{};
  WaitRegistry::Registration wait_;
  WaitRegistry::Registration exit_wait_;
  Timer timer_;
};

}  // namespace tocsin::agent
