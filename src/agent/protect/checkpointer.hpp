#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "agent/protect/checkpoint_cost.hpp"
#include "agent/protect/checkpoint_interval.hpp"
#include "agent/protect/deadlock_check.hpp"
#include "agent/protect/host_snapshot.hpp"
#include "agent/protect/obstacle_history.hpp"
#include "agent/protect/outlived_checkpoints.hpp"
#include "agent/protect/room_shortage.hpp"
#include "agent/protect/spawn_hold.hpp"
#include "agent/waits/operation_counts.hpp"
#include "agent/waits/slow_host.hpp"

namespace tocsin::agent {

// Why a job for which `Checkpointer::is_deadlocked` holds is not saved.
inline constexpr const char* deadlock_excuse =
    "all its ranks wait in MPI with no data moving, and a checkpoint of that would replace the "
    "last good one";

// Takes one generation's checkpoints, together with every other host. It is a blocking coordinated
// checkpoint, as in MPICH-Pcl, but no channel is drained (messaging/engine/safe_point.hpp).
//
//   wait     until the interval has passed and every process here is between MPI_Init and its end
//   reserve  buffers for the images
//   agree    so that all hosts park at once, and all know which processes have been spawned. If
//            every process sleeps in MPI, or a host has no room, try again later
//   park     the processes
//   agree    on whether every host has parked. Until then, a process elsewhere may change the
//   files.
//            If any host has its buffers in the checkpoint folder, all put theirs there
//   save     write the images, cut the files
//   agree    on whether every host has saved. No process runs until then, so the cut is consistent
//   resume   and publish the images. The store confirms the version while the program runs
//
// If a host has room for only one copy (store/tiers/one_copy_tier.hpp), the images are published
// first. The processes then resume once all hosts agree that they have made their copies.
//
// There is no coordinator: the host with the longest interval votes last, and so sets the pace.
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
  void end_halt();
  // What the processes are doing must not be saved, since a rollback is to undo it.
  void take_no_more() { is_spoilt_ = true; }
  void on_decided(const protocol::Decided& decided);
  void on_report(ProcessId process, const board::CheckpointMessage& report);
  void on_place_regions(Process& process, const board::PlaceRegions& request);

  [[nodiscard]] const std::map<NodeId, HostLoad>& loads() const { return loads_; }
  // Whether some host had room for only one copy, at the newest checkpoint.
  [[nodiscard]] bool keeps_one_copy() const { return keeps_one_copy_; }
  // Whether this host's images of that checkpoint went straight to the folder.
  [[nodiscard]] bool uses_folder() const { return uses_folder_; }
  [[nodiscard]] std::uint64_t next_stamp() const { return stamp_ + 1; }
  // Set once a checkpoint is confirmed whose processes stay parked, for a stop or a departure.
  [[nodiscard]] const std::optional<store::Version>& halted_at() const { return halted_at_; }
  // The same, if the job may stop there. A host that has yet to hear of the stop may end a halt
  // that was made for a departure.
  [[nodiscard]] std::optional<store::Version> halted_for_stop() const;
  // Whether every host knew, at that checkpoint, that the stop cannot be refused.
  [[nodiscard]] bool halts_for_termination() const { return halt_cause_ == HaltCause::termination; }
  // The version since which no process has run. This is known before its confirmation, which a host
  // that leaves may be the first to hear of.
  [[nodiscard]] const std::optional<store::Stamp>& parked_since() const { return parked_since_; }
  // Whether the last try met an obstacle, on any host.
  [[nodiscard]] bool is_obstructed() const;
  // Whether the tries have long been put off by the DeadlockCheck.
  [[nodiscard]] bool is_deadlocked() const;
  [[nodiscard]] const RoomShortage& shortage() const {
    return lacks_room_for_parity_ ? losses_ : shortage_;
  }
  [[nodiscard]] bool lacks_room_for_parity() const { return lacks_room_for_parity_; }
  // If a checkpoint is under way and may well succeed: when it entered its present step.
  [[nodiscard]] std::optional<Instant> step_began() const;
  // From the first try at the newest checkpoint until its confirmation.
  [[nodiscard]] Duration latency() const { return latency_; }
  // As the newest checkpoint began.
  [[nodiscard]] const BusyPercents& busy_percents() const { return busy_percents_; }

 private:
  enum class HaltCause : std::uint8_t { departure, stop, termination };  // That every host knew of.

  // What the agreement that comes next is about.
  enum class Question : std::uint8_t { ready, parked, saved, copied };

  [[nodiscard]] bool extends_rest();
  void begin();
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] bool is_past_finalize() const;
  [[nodiscard]] bool has_lost_ranks() const;
  [[nodiscard]] bool must_halt() const;
  [[nodiscard]] bool is_halt_called_off() const;
  [[nodiscard]] bool is_wanted() const;
  [[nodiscard]] bool awaits_progress();
  [[nodiscard]] bool can_wait_for_room(const Obstacle& obstacle) const;
  void on_reserved(const std::optional<Obstacle>& obstacle);
  void on_all_ready(const Decision& decision);
  void on_all_blocked();
  void on_parked(const std::optional<Obstacle>& obstacle);
  void on_parking_decided(const Decision& decision);
  void on_saved(const std::optional<Obstacle>& obstacle);
  void on_saving_decided(const Decision& decision);
  [[nodiscard]] bool is_leaving() const;
  [[nodiscard]] store::Version version() const;
  void on_all_saved();
  void end_hold();
  void on_stored(const std::string& error);
  void on_lost_shard(const std::string& reason);
  void wait_for_room_for_parity(const std::string& reason);
  void on_all_copied();
  void on_confirmed(const store::Version& version, const std::string& error);
  [[nodiscard]] std::uint64_t mean_operations() const;
  // These return what the processes have done since the last call of the second.
  [[nodiscard]] CheckpointCost::Stretch stretch_so_far() const;
  CheckpointCost::Stretch end_stretch();
  void resume();
  void postpone();
  void note(const Obstacle& obstacle);
  void vote(const Vote& vote);

  const AgentContext& context_;
  ProtectServices services_;
  CheckpointInterval& interval_;
  ConfirmationHandler on_confirmed_;
  Question question_ = Question::ready;
  std::uint64_t round_ = 0;  // How many agreements have been decided.
  std::uint64_t stamp_;      // Of the newest checkpoint that was begun.
  std::uint64_t confirmed_stamp_;
  OutlivedCheckpoints outlived_;
  bool is_resting_ = true;  // The timer runs for the interval, and not for another try.
  bool is_spoilt_ = false;
  bool has_given_up_ = false;
  bool precedes_departure_ = false;  // As was known at the cut.
  bool halts_ = false;
  bool lacks_room_for_parity_ = false;  // From such a failure until the next confirmation.
  bool has_failed_version_ = false;     // The last try has left one in the store.
  bool has_parity_failed_ = false;      // For lack of room. All images then go to the folder.
  bool keeps_one_copy_ = false;
  bool uses_folder_ = false;
  bool awaits_copies_ = false;        // Some host's processes hold the only copy of their images.
  std::map<NodeId, HostLoad> loads_;  // As predicted.
  std::int64_t note_count_ = 0;       // In the last agreement that all hosts were ready.
  HaltCause halt_cause_ = HaltCause::departure;
  std::uint64_t refusals_at_halt_ = 0;
  std::uint64_t stop_refusals_at_halt_ = 0;
  std::optional<store::Version> halted_at_;
  std::optional<store::Stamp> parked_since_;
  std::optional<HostSnapshot> snapshot_;
  Roster roster_;
  bool shares_nameless_file_ = false;  // At the last try. Only all hosts together can tell.
  Timer timer_;
  bool is_held_ = false;  // The newest checkpoint was given a hold (hold_policy.hpp).
  Timer hold_{context_.loop, [this] { end_hold(); }};

  std::optional<Instant> first_try_;  // Of the checkpoint that is under way.
  Duration latency_{};
  Instant step_began_;
  Instant parked_at_;
  CheckpointCost cost_;
  bool may_revise_cost_ = false;
  Instant stretch_began_ = Clock::now();
  std::uint64_t operations_before_ = 0;  // Of all local processes, at that time.
  Duration processor_time_before_{};
  Duration retry_delay_{};
  std::uint64_t failed_parkings_ = 0;  // On this host, since the last checkpoint.
  WaitRegistry::Registration readiness_wait_;
  Instant unready_since_;  // When that wait began.
  BusyPercents busy_percents_;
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
