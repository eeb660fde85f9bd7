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
// hand their shards over (protocol/checkpoints/hand_over.hpp), and then all leave at once.
//
//   SIGTERM has reached   The job
//   every host            stops, even if it cannot be saved. --readmit then resumes it
//   most hosts            stops if it can be saved in a shared folder, and else drains them
//   fewer                 drains them
//
// A stop for any other cause counts as saved only once it needs no own disk of a host that has had
// SIGTERM. See journal/preemption.md.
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
  // This host has got SIGTERM. It asks to leave until it has, whatever becomes of each demand.
  void on_notice();
  void on_admission();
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
    store::Stamp stamp_before = 0;       // Of the newest checkpoint when the turn began.
    std::optional<Instant> halted;       // Since when the ranks are parked for it.
    std::optional<store::Stamp> wanted;  // The checkpoint after which the host may leave.
    bool forgoes_checkpoint = false;     // The host has lost patience, and leaves from the last.
    std::optional<Instant> hand_over_began;
  };
  // A checkpoint that the ranks stay parked at, for a stop.
  struct LastCheckpoint {
    store::Version version;
    Instant taken;
    bool is_for_notice = false;  // Of most hosts. It serves only if the folder is shared.
    bool is_on_disk = false;
  };

  void ask_for_notice();
  void plan_stop_before_time_limit();
  void check_time_limit();
  // `least`, or more if this job's checkpoints have been seen to take long.
  [[nodiscard]] Duration patience(Duration least) const;
  // Since `start`, or since the store last moved bytes.
  [[nodiscard]] Duration time_without_progress(Instant start) const;
  [[nodiscard]] bool has_disk_stalled(Instant start) const;
  [[nodiscard]] bool has_hand_over_stalled(Instant start) const;
  [[nodiscard]] bool have_most_had_notice() const;
  // Whether the signals so far may be the first of a scheduler's, to every host.
  [[nodiscard]] bool may_more_notices_come(Instant start) const;
  // Whether this host's request to the store has got that answer.
  [[nodiscard]] bool is_named_in(const checkpoints::HandOverAnswer& answer) const;
  void refresh_status();
  void hand_over(std::size_t wave_size);

  // Returns whether this host is to hand over its shards.
  [[nodiscard]] bool prepare_to_leave(const protocol::Placement* placement,
                                      const Checkpointer* checkpointer);
  // Whether to go on waiting for a checkpoint. Pass null if leaving now would lose no work.
  [[nodiscard]] bool may_yet_be_saved(const Checkpointer* checkpointer) const;
  void follow_checkpoint(const protocol::Placement& placement, const Checkpointer& checkpointer);
  [[nodiscard]] bool should_wait_for_latecomers() const;
  void leave_once_released();
  void give_up_turn(const std::string& reason);
  void refuse_to_leave(const std::string& reason);
  void end_turn();

  void stop_if_most_have_had_notice();
  void stop(const Checkpointer* checkpointer);
  void watch_obstacles(const Checkpointer* checkpointer);
  void await_disk(const store::Version& version, bool is_for_notice);
  void stop_once_resumable();
  [[nodiscard]] std::string describe_stop() const;
  void on_unsaved(std::uint64_t attempt, const std::string& error);

  const AgentContext& context_;
  ImageStore& store_;
  CarryLimit& carry_limit_;
  DepartureCheck& check_;
  Handlers handlers_;
  Demands demands_;
  Duration latency_max_{};  // Of this run's checkpoints.
  Timer time_limit_;
  std::optional<Instant> end_stopped_for_;  // One stop is asked for at each time limit.
  bool has_notice_ = false;
  // After a refusal, a host with notice waits for the next try, and makes its last at this time.
  Timer next_try_;
  Duration retry_delay_;
  std::optional<Instant> last_try_;
  std::string last_refusal_;
  Timer poll_;  // The store tells nobody how a hand-over stands.

  store::Watermarks status_;  // As of the last poll.
  bool awaits_status_ = false;
  checkpoints::LeaveRequest leave_request_;
  bool is_over_ = false;  // This host is leaving or stopping, so its request must stand.

  bool is_onlooker_ = false;
  std::optional<Turn> turn_;
  std::uint64_t ended_attempt_ = 0;
  bool has_waited_for_latecomers_ = false;
  WaitRegistry::Registration turn_wait_;

  WaitRegistry::Registration stop_wait_;
  Instant notice_seen_;          // Demands::last_notice, when it was last looked at.
  bool has_tried_stop_ = false;  // Since most hosts have had notice.
  LastCheckpoint last_;
  std::optional<Instant> obstructed_since_;
  std::uint64_t refused_stop_ = 0;  // The attempt.
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
