#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "agent/children/kill_guard.hpp"
#include "agent/children/process_table.hpp"
#include "agent/context.hpp"

namespace tocsin::agent {

// Waits for what a node's processes have left running, once they are gone. Some of it has work to
// finish, and some would run for ever, as a monitor does. But a loop with ten rounds to go does all
// that an endless one does, so whatever has to be killed fails the job.
//
//   A leftover that                             is a       and is killed
//   reads a pipe that the job has made          filter     once idle for the outage timeout
//   is sleep(1), with nobody waiting for it     sleeper    at once, which alone is no failure
//   a dead script and its replacement began     stray      at once, which is no failure either
//   began before MPI_Init, or is a daemon       companion  after the outage timeout, busy or not
//   is anything else, such as `cp a b &`        step       once idle for the outage timeout
class Leftovers {
 public:
  // Gets the name of a process whose work may have been cut short.
  using Handler = std::function<void(const std::string& name)>;

  Leftovers(const AgentContext& context, Handler on_work_killed);

  // Keeps the process group of an ended process alive until then.
  void add_group(KillGuard group);
  [[nodiscard]] bool has_groups();
  // A process that has ended had led that group, and had called MPI_Init at that time.
  void note_init(pid_t group, Instant time);
  // A process has died. All that it began has inherited `locator`, the value of its channel's
  // variable. `pids` are those of its script and its program.
  void note_death(const std::string& locator, Instant init, std::array<pid_t, 2> pids) {
    deaths_[locator] = {init, pids};
  }
  // The ranks are in MPI_Finalize. A pipe that has no writer even now is a here-document or the
  // like.
  void on_finalizing();
  // `input` is the pipe that feeds rank 0, or -1. It is not the job's own.
  void begin_sweeping(int input);
  void stop_sweeping();
  // Whether it has outlived the wrappers, and neither they nor the sweep have killed it.
  [[nodiscard]] bool was_to_go_on(pid_t pid) const {
    return timer_.running() && !is_abandoned_ && !killed_.contains(pid);
  }
  // The attempt has failed, so nothing is worth waiting for.
  void abandon();
  // Something that has been killed has not exited within the outage timeout.
  [[nodiscard]] bool is_stuck() const { return stuck_for_ >= context_.settings.outage_timeout; }

 private:
  enum class Kind : std::uint8_t { filter, sleeper, stray, companion, step };
  using Task = std::pair<std::string, std::string>;  // A rank, and a command line.
  struct Death {
    Instant init;
    std::array<pid_t, 2> pids{};
  };
  struct Activity {
    Duration idle_for{};
    bool was_busy = false;  // At the last sweep.
    std::uint64_t written = 0;
  };

  void sweep();
  void await_killed();
  // Whether to wait for it any longer.
  [[nodiscard]] bool spares(pid_t pid, const Offspring& offspring);
  [[nodiscard]] static bool has_written_much(const Offspring& offspring, Activity& activity);
  // With a placeholder for each of `watched` that its command line names as a pid.
  [[nodiscard]] static Task task_of(pid_t pid, std::span<const pid_t> watched = {});
  [[nodiscard]] bool is_stray(pid_t pid) const;
  [[nodiscard]] Kind kind_of(pid_t pid) const;

  const AgentContext& context_;
  Handler on_work_killed_;
  std::vector<KillGuard> groups_;
  std::vector<ino_t> ended_pipes_;
  std::vector<ino_t> given_pipes_;
  std::map<pid_t, Activity> activities_;
  std::set<pid_t> killed_;
  bool is_abandoned_ = false;
  std::map<pid_t, Instant> inits_;  // By process group, of those that still have members.
  Instant last_init_;               // For a leftover that has left its group.
  std::map<std::string, Death> deaths_;
  std::set<Task> live_tasks_;  // What the live ranks were running at MPI_Finalize.
  // Sums of intervals, so that a pause of the agent adds nothing.
  Duration waited_for_{};
  Duration stuck_for_{};
  WaitRegistry::Registration wait_;
  WaitRegistry::Registration exit_wait_;
  Timer timer_;
};

}  // namespace tocsin::agent
