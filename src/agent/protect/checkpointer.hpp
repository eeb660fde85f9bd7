#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "agent/protect/checkpoint_interval.hpp"
#include "agent/protect/checkpoint_meter.hpp"
#include "agent/protect/deadlock_check.hpp"
#include "agent/protect/host_snapshot.hpp"
#include "agent/protect/obstacle_history.hpp"
#include "agent/protect/outlived_checkpoints.hpp"
#include "agent/protect/room_shortage.hpp"
#include "agent/protect/spawn_hold.hpp"
#include "agent/waits/operation_counts.hpp"
#include "agent/waits/slow_host.hpp"
#include "protocol/checkpoints/round.hpp"

namespace tocsin::agent {

// Why a job for which `Checkpointer::is_deadlocked` holds is not saved.
inline constexpr const char* deadlock_excuse =
    "all its ranks wait in MPI with no data moving, and a checkpoint of that would replace the "
    "last good one";

// Takes one generation's checkpoints, together with every other host. The Round decides each step
// (protocol/checkpoints/round.hpp). This class carries it out, and tells the user of obstacles.
// A fault destroys this object, whatever it is doing.
class Checkpointer {
 public:
  // Gets the version, the time at which its processes were parked, and what it has cost them.
  using ConfirmationHandler =
      std::function<void(const store::Version&, Instant taken, Duration cost)>;

  // The checkpoints get the stamps after `stamp`. The generation began from `restored_stamp`.
  Checkpointer(const ProtectServices& services, CheckpointInterval& interval, std::uint64_t stamp,
               std::uint64_t restored_stamp, ConfirmationHandler on_confirmed);

  // Takes a checkpoint sooner if one is demanded, and ends a halt that has been called off.
  void on_demand();
  // Lets the processes of a halted checkpoint run. If a demand still stands, this halts again.
  void end_halt() { carry_out(round_.end_halt(demanded())); }
  // What the processes are doing must not be saved, since a rollback is to undo it.
  void take_no_more() { is_spoilt_ = true; }
  void on_decided(const protocol::Decided& decided);
  void on_report(ProcessId process, const board::CheckpointMessage& report);
  void on_place_regions(Process& process, const board::PlaceRegions& request);

  [[nodiscard]] const std::map<NodeId, HostLoad>& loads() const { return loads_; }
  // Whether some host had room for only one copy, at the newest checkpoint.
  [[nodiscard]] bool keeps_one_copy() const { return keeps_one_copy_; }
  [[nodiscard]] std::size_t node_count() const { return node_count_; }  // Alive as it began.
  [[nodiscard]] std::uint64_t next_stamp() const { return round_.stamp() + 1; }
  // Set once a checkpoint is confirmed whose processes stay parked, for a stop or a departure.
  [[nodiscard]] std::optional<store::Version> halted_at() const;
  // The same, if the job may stop there.
  [[nodiscard]] std::optional<store::Version> halted_for_stop() const;
  // Whether every host knew, at that checkpoint, that the stop cannot be refused.
  [[nodiscard]] bool halts_for_termination() const { return round_.halts_for_termination(); }
  // See Round::parked_since.
  [[nodiscard]] std::optional<store::Stamp> parked_since() const { return round_.parked_since(); }
  // Whether the last try met an obstacle, on any host.
  [[nodiscard]] bool is_obstructed() const;
  // Whether the tries have long been put off by the DeadlockCheck.
  [[nodiscard]] bool is_deadlocked() const;
  [[nodiscard]] const RoomShortage& shortage() const {
    return lacks_room_for_parity() ? losses_ : shortage_;
  }
  [[nodiscard]] bool lacks_room_for_parity() const { return round_.lacks_room_for_parity(); }
  // If a checkpoint is under way and may well succeed: when it entered its present step.
  [[nodiscard]] std::optional<Instant> step_began() const;
  // From the first try at the newest checkpoint until its confirmation.
  [[nodiscard]] Duration latency() const { return meter_.latency(); }
  // As the newest checkpoint began.
  [[nodiscard]] const BusyPercents& busy_percents() const { return busy_percents_; }

 private:
  using Round = checkpoints::Round;

  [[nodiscard]] Round::Demanded demanded() const;
  void carry_out(const Round::Effects& effects, Vote vote = {.flags = 0});

  void recall_faults(store::Stamp restored);
  void begin();
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] bool is_past_finalize() const;
  [[nodiscard]] bool awaits_progress();
  [[nodiscard]] bool can_wait_for_room(const Obstacle& obstacle) const;
  void on_reserved(const std::optional<Obstacle>& obstacle);
  void on_all_ready(const Decision& decision, bool are_all_blocked);
  void on_all_blocked();
  void park(Duration patience);
  void on_parked(const std::optional<Obstacle>& obstacle);
  void save();
  void on_saved(const std::optional<Obstacle>& obstacle);
  // Returns the longest pause for a hold.
  Duration on_saving_decided(const Decision& decision, bool have_all_saved);
  void publish(Duration hold);
  void on_stored(const std::string& error);
  void on_failed_in_store(const Round::Effects& effects, const std::string& reason);
  void on_confirmed(bool is_within_hold);
  void log_confirmation() const;
  void set_parked(bool is_parked);
  void note(const Obstacle& obstacle);
  [[nodiscard]] store::Version version() const;

  const AgentContext& context_;
  ProtectServices services_;
  CheckpointInterval& interval_;
  ConfirmationHandler on_confirmed_;
  Round round_;
  Instant step_began_;
  Timer timer_;
  Timer hold_;
  CheckpointMeter meter_{services_.attempt.local_processes(), interval_};
  std::optional<HostSnapshot> snapshot_;

  // What the hosts have told one another, and what is known of the newest checkpoint.
  Roster roster_;
  std::map<NodeId, HostLoad> loads_;  // As predicted.
  BusyPercents busy_percents_;
  std::int64_t note_count_ = 0;  // In the last agreement that all hosts were ready.
  OutlivedCheckpoints outlived_;
  bool keeps_one_copy_ = false;
  std::size_t node_count_ = 0;

  // What stands in the way of the next one.
  bool is_spoilt_ = false;
  bool has_given_up_ = false;
  bool has_failed_version_ = false;    // The last try has left one in the store.
  bool shares_nameless_file_ = false;  // At the last try. Only all hosts together can tell.
  std::uint64_t failed_parkings_ = 0;  // On this host, since the last checkpoint.
  WaitRegistry::Registration readiness_wait_;
  Instant next_measurement_;  // The earliest, while room is lacking.
  Instant unready_since_;     // When that wait began.
  std::optional<OperationCounts> counts_when_due_;
  DeadlockCheck deadlock_check_;
  std::optional<Instant> blocked_since_;  // The first of the tries that it has put off.
  WaitRegistry::Registration deadlock_wait_;
  SpawnHold spawn_hold_{context_.loop, services_.attempt.spawner()};
  ObstacleHistory obstacles_{context_.waits};
  RoomShortage shortage_{context_, "room for a checkpoint"};
  RoomShortage losses_{context_, "a checkpoint that can be kept"};  // Of images, once written.
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
