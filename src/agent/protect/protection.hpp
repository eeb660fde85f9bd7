#pragma once

#include <memory>
#include <optional>

#include "agent/job/rollback.hpp"
#include "agent/protect/checkpointer.hpp"
#include "agent/protect/commands.hpp"
#include "agent/protect/disk_resumption.hpp"
#include "agent/protect/fallback_choice.hpp"
#include "agent/protect/full_disks.hpp"
#include "agent/protect/host_restore.hpp"
#include "agent/protect/older_versions.hpp"
#include "agent/protect/planned_exits.hpp"
#include "agent/protect/rebalancer.hpp"
#include "agent/protect/room_for_ranks.hpp"
#include "agent/protect/slow_host_replacer.hpp"
#include "agent/status/reports.hpp"

namespace tocsin::agent {

// `mpiexec --protect` on one host. In each generation it restores the processes from a checkpoint,
// or starts them afresh, and then takes checkpoints until the next fault.
class Protection final : public Rollback {
 public:
  Protection(const AgentContext& context, CheckpointServerHost& checkpoint_server,
             const protocol::Exclusions& exclusions, PlannedExits::Handlers exits);

  void freeze(Generation ended, std::function<void(std::uint64_t)> done) override;
  void begin(protocol::Phase phase, const protocol::Plan& plan, Attempt& attempt,
             std::function<void(PhaseResult)> done) override;
  void resume(const protocol::Plan& plan, Attempt& attempt) override;
  [[nodiscard]] bool secure_results() override;
  void describe_run(Welcome& welcome) const override;
  void join_run(const Welcome& welcome) override;
  [[nodiscard]] std::optional<protocol::Recovery::Room> room() const override {
    return room_.statement();
  }
  void check_departure(std::function<void(bool)> done) override;
  [[nodiscard]] std::vector<NodeId> passed_over() const override;
  [[nodiscard]] bool is_waiting_for_host() const { return room_.is_waiting(); }
  [[nodiscard]] bool hands_over_ranks() const override { return rebalancer_.hands_over_ranks(); }
  [[nodiscard]] std::optional<protocol::Fallback> wanted_fallback() const override {
    return fallbacks_.wanted();
  }
  [[nodiscard]] bool repeats_work(std::uint64_t version) const override {
    return version != parked_since_ && !has_just_joined_;
  }

  [[nodiscard]] Accounts& accounts() { return accounts_; }
  [[nodiscard]] FileRollback& files() { return files_; }
  [[nodiscard]] FallbackChoice& fallbacks() { return fallbacks_; }
  [[nodiscard]] ArrivalChecks& arrivals() { return arrivals_; }
  [[nodiscard]] DepartureCheck& departure() { return departure_; }
  [[nodiscard]] PlannedExits& exits() { return exits_; }
  [[nodiscard]] Demands& demands() { return exits_.demands(); }
  [[nodiscard]] status::CommandResult obey(const status::Command& command, const JobResult* end);
  [[nodiscard]] bool has_waiting_command() const { return commands_.is_any_waiting(); }
  void on_query(NodeId from, const ArrivalQuery& query, Program& program);
  // A call of the program has found a disk full.
  void on_out_of_room(const snapshot::files::OutOfRoom& news);
  // For an agreement in `checkpoint_group` or `departures_group`.
  void on_decided(const protocol::Decided& decided);

 private:
  // What lasts for one generation.
  struct Current {
    Attempt& attempt;
    CheckpointChannels channels;
    std::optional<HostRestore> restore;
    store::Version tried;  // A fallback that was loaded beside the newest version.
    std::optional<Checkpointer> checkpointer;
    std::optional<bool> has_synced_results;  // Empty until that has begun.
    Lifetime lifetime;
  };

  void settle(store::Stamp next, const std::function<void(std::uint64_t)>& done);
  void try_to_finish_freeze();
  void try_to_finish_check();
  void on_unavailable(const std::string& reason);
  void begin_run(const std::function<void(std::uint64_t)>& done);
  void prepare(const protocol::Plan& plan, Attempt& attempt,
               const std::function<void(PhaseResult)>& done);
  void load_fallback(const protocol::Plan& plan, const std::function<void(PhaseResult)>& done);
  void restore_from(const store::Version& version, const protocol::Plan& plan,
                    const std::function<void(PhaseResult)>& done);
  void check_fallback(const protocol::Plan& plan, const std::function<void(PhaseResult)>& done);
  void inspect(const protocol::Plan& plan, const std::function<void(PhaseResult)>& done);
  void undo(const protocol::Plan& plan, const std::function<void(PhaseResult)>& done);
  bool on_request(Process& process, board::AgentRequest& request,
                  std::span<Descriptor> descriptors);
  void on_channel_opened(Process& process, const board::OpenCheckpointChannel& opened,
                         Descriptor socket);
  void on_report(ProcessId process, board::CheckpointChannel::Received& report);
  void on_confirmed(const store::Version& version, Instant taken, Duration cost);
  void announce_interval();
  void on_demand();
  void refuse(const Process& process, std::string_view what);
  [[nodiscard]] ProtectServices services();
  void log_resumption(const protocol::Plan& plan) const;

  const AgentContext& context_;
  ImageStore store_;
  FileRollback files_;
  RoomForRanks room_{context_, [this] { return demands().is_stopping(); }};
  ArrivalChecks arrivals_{context_, store_, files_, room_};
  DepartureCheck departure_;
  OlderVersions older_{context_, store_, files_};
  FallbackChoice fallbacks_{context_, store_};
  ImageSizes sizes_;
  CarryLimit carry_limit_{store_};
  std::uint32_t first_nodes_per_mpiexec_ = context_.settings.nodes_per_mpiexec;
  CheckpointInterval interval_;
  std::optional<Duration> announced_interval_;
  PlannedExits exits_;
  Commands commands_{context_, store_, carry_limit_, exits_.demands()};
  Rebalancer rebalancer_{context_, exits_.demands(), departure_};
  SlowHostReplacer slow_hosts_{context_, exits_.demands()};
  std::optional<DiskResumption> resumption_;
  std::optional<std::uint64_t> run_;     // Set at the first freeze.
  store::Version settled_;               // What the store gave at the last freeze.
  std::function<void()> finish_freeze_;  // Set while this host's departure holds a rollback up.
  std::function<void(bool)> on_departure_checked_;
  std::optional<std::uint32_t> view_of_last_retry_;
  std::optional<store::Stamp> parked_since_;  // If no process has run since that version.
  FullDisks full_disks_{context_};
  int hangs_since_checkpoint_ = 0;
  bool has_undone_ = false;
  bool has_just_joined_ = false;  // It has joined, and has yet to carry out its first Plan.
  std::unique_ptr<Current> current_;

  // A rollback loses the time since then. It follows the cost of the newest checkpoint.
  Instant covered_until_ = Clock::now();
  Accounts accounts_{context_};
  std::map<protocol::Phase, Instant> phase_starts_;  // Of the last rollback, for the event log.
  std::optional<Instant> frozen_at_;                 // The first freeze since the ranks last ran.
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
