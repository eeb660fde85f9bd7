#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>

#include "agent/protect/checkpointer.hpp"
#include "agent/protect/departure_check.hpp"

namespace tocsin::agent {

// How long before its time limit a job stops, if it takes `saving_time` to get a checkpoint from
// its ranks to the disk. One may be under way already, and the file server may be busier than it
// was. Half of the time always remains for the program.
[[nodiscard]] inline Duration margin_before_time_limit(Duration time_limit, Duration saving_time) {
  return std::clamp(3 * saving_time, std::min<Duration>(time_limit / 3, 5min), time_limit / 2);
}

// Carries out a stop of the job, or this host's departure, once a checkpoint has made it free.
// What would lose a confirmed checkpoint is refused, and the job runs on.
//
// Hosts that were signalled together share one checkpoint and one rollback. Between the two they
// leave in waves, one from each parity set, and the store rebuilds what each wave has taken. See
// journal/preemption.md.
class PlannedExits {
 public:
  struct Handlers {
    std::function<void(std::uint8_t status, const std::string& text)> stop_job;
    std::function<void(const std::string& text)> leave;
  };

  // `on_change` is to call `advance`.
  PlannedExits(const AgentContext& context, ImageStore& store, CarryLimit& carry_limit,
               DepartureCheck& check, Handlers handlers, const std::function<void()>& on_change);

  [[nodiscard]] Demands& demands() { return demands_; }
  [[nodiscard]] const Demands& demands() const { return demands_; }
  void fail(const std::string& text) const { handlers_.stop_job(1, text); }
  // Call it after each checkpoint, with Checkpointer::latency.
  void on_checkpoint(Duration latency);
  // Whether a rollback should wait, since this host is about to leave and would cause another.
  [[nodiscard]] bool holds_rollback() const { return turn_ && turn_->is_shared && turn_->halted; }
  // A host that has joined takes no part in checkpoints until the next rollback.
  void set_is_onlooker(bool is_onlooker) { is_onlooker_ = is_onlooker; }
  // Takes whatever step has become possible. The checkpointer is null during a rollback.
  void advance(const protocol::Placement* placement, const Checkpointer* checkpointer);

 private:
  // This host's turn to leave.
  struct Turn {
    std::uint64_t attempt = 0;
    Instant began;
    bool is_shared = false;
    std::optional<Instant> halted;       // Since when the ranks are parked for it.
    std::optional<store::Stamp> wanted;  // The checkpoint after which the host may leave.
  };

  void plan_stop_before_time_limit();
  void check_time_limit();
  // `least`, or more if this job's checkpoints have been seen to take long.
  [[nodiscard]] Duration patience(Duration least) const;
  void leave_in_turn(const protocol::Placement* placement, const Checkpointer* checkpointer);
  // Since this host's turn began, or the store last moved bytes.
  [[nodiscard]] Duration time_without_progress() const;
  // Whether to go on waiting for a checkpoint. Pass null if leaving now would lose no work.
  [[nodiscard]] bool may_yet_be_saved(const Checkpointer* checkpointer) const;
  void follow_checkpoint(const protocol::Placement& placement, const Checkpointer& checkpointer);
  [[nodiscard]] bool has_last_checkpoint() const;
  // Whether the store can do without this host now. If so, the host must leave.
  [[nodiscard]] bool retire_from_store();
  void end_turn();
  void leave_alone();
  void refuse_to_leave(const std::string& reason);
  void stop(const Checkpointer* checkpointer);
  void on_unsaved(std::uint64_t attempt, const std::string& error);
  void give_up_saving(const std::string& reason);

  const AgentContext& context_;
  ImageStore& store_;
  CarryLimit& carry_limit_;
  DepartureCheck& check_;
  Handlers handlers_;
  Demands demands_;
  Duration latency_max_{};  // Of this run's checkpoints.
  Timer time_limit_;
  std::optional<Instant> end_stopped_for_;  // One stop is asked for at each time limit.
  Timer poll_;                              // The store tells nobody when a version is whole again.

  bool is_onlooker_ = false;
  std::optional<Turn> turn_;
  std::uint64_t ended_attempt_ = 0;
  WaitRegistry::Registration turn_wait_;

  WaitRegistry::Registration stop_wait_;
  store::Version awaited_;
  std::optional<Instant> obstructed_since_;
  bool has_given_up_ = false;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
