#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "agent/protect/checkpointer.hpp"

namespace tocsin::agent {

// How long before its time limit a job stops, if it takes `saving_time` to get a checkpoint from
// its ranks to the disk. One may be under way already, and the file server may be busier than it
// was. Half of the time always remains for the program.
[[nodiscard]] inline Duration margin_before_time_limit(Duration time_limit, Duration saving_time) {
  return std::clamp(3 * saving_time, std::min<Duration>(time_limit / 3, 5min), time_limit / 2);
}

// Carries out a stop of the job, or this host's departure, once a checkpoint has made it free.
// What would lose a confirmed checkpoint is refused, and the job runs on.
class PlannedExits {
 public:
  struct Handlers {
    std::function<void(std::uint8_t status, const std::string& text)> stop_job;
    std::function<void(const std::string& text)> leave;
  };

  // `on_change` is to call `advance`.
  PlannedExits(const AgentContext& context, ImageStore& store, FileRollback& files,
               Handlers handlers, const std::function<void()>& on_change);

  [[nodiscard]] Demands& demands() { return demands_; }
  void fail(const std::string& text) const { handlers_.stop_job(1, text); }
  // Call it after each checkpoint, with the time from its start until it was confirmed in memory.
  void plan_stop_before_time_limit(Duration checkpoint_time);
  // Takes whatever step has become possible. The checkpointer is null during a rollback.
  void advance(const protocol::Placement* placement, const Checkpointer* checkpointer);

 private:
  // Whether the other hosts can reach the files that this one has in a version.
  struct FileCheck {
    store::Stamp stamp = 0;
    Instant began;
    std::optional<std::string> stranded;  // The answer.
  };

  // This host's turn to leave.
  struct Turn {
    std::uint64_t attempt = 0;
    Instant began;
    std::optional<store::Stamp> wanted;  // The checkpoint that a spare has asked for.
    std::shared_ptr<FileCheck> check;
  };

  void sign_journals();
  void leave_in_turn(const protocol::Placement* placement, const Checkpointer* checkpointer);
  // Since this host's turn began, or the store last moved bytes.
  [[nodiscard]] Duration time_without_progress() const;
  // Whether to go on waiting for a checkpoint. Pass null if leaving now would lose no work.
  [[nodiscard]] bool may_yet_be_saved(const Checkpointer* checkpointer) const;
  [[nodiscard]] bool has_last_checkpoint(const protocol::Placement& placement,
                                         const Checkpointer& checkpointer);
  // As Checkpointer::stranded, for the newest confirmed checkpoint. Null until it is known.
  [[nodiscard]] std::optional<std::string> find_stranded();
  void refuse_to_leave(const std::string& reason);
  void stop(const Checkpointer* checkpointer);
  void on_unsaved(std::uint64_t attempt, const std::string& error);
  void give_up_saving(const std::string& reason);

  const AgentContext& context_;
  ImageStore& store_;
  FileRollback& files_;
  Handlers handlers_;
  Demands demands_;
  Timer time_limit_;
  bool is_out_of_time_ = false;  // That timer has fired.
  Timer poll_;                   // The store tells nobody when a version is whole again.

  std::optional<Turn> turn_;
  std::uint64_t refused_attempt_ = 0;
  std::map<NodeId, std::uint64_t> signed_for_;  // The last attempt of each host to leave.
  WaitRegistry::Registration turn_wait_;

  WaitRegistry::Registration stop_wait_;
  store::Version awaited_;
  std::optional<Instant> obstructed_since_;
  bool has_given_up_ = false;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
