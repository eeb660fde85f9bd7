#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "agent/job/attempt.hpp"
#include "agent/job/rollback.hpp"
#include "agent/protect/rollback_mark.hpp"
#include "protocol/recovery/recovery.hpp"

namespace tocsin::agent {

// The job as this host runs it: one Attempt after another. It tells the recovery protocol what the
// local processes are doing, and carries out the phases that the protocol calls for.
class Job final : protocol::Recovery::Host {
 public:
  // `rollback` is null unless the job is protected.
  Job(const AgentContext& context, Attempt::Services services, Rollback* rollback);

  void start() { recovery_.start(); }
  // Takes whatever step has become possible. Call it after each batch of events. Throws
  // Error if this host must leave the job.
  void advance();
  // This host's part in the job is over: kills its processes, and starts no more.
  void close();

  // Events from the protocols.
  void on_decided(const protocol::Decided& decided);
  void on_eviction(const protocol::Eviction& eviction);
  void on_view(const protocol::ViewChanged& change);
  void on_welcome(const Welcome& welcome);
  void on_lease(Instant until) { attempt_->on_lease(lease_ = until); }
  void hold_traffic(Instant until) {
    attempt_->local_processes().board().hold_traffic(traffic_held_until_ = until);
  }
  void on_spawn_request(const SpawnRequest& request);

  // Whether the job would go on if it lost nodes now.
  [[nodiscard]] bool survives_evictions() const;
  [[nodiscard]] protocol::CheckpointNeed checkpoint_need() const;
  // The newest attempt has yet to run its ranks, or has lost a host since.
  [[nodiscard]] bool needs_restore() const;
  [[nodiscard]] Attempt& attempt() { return *attempt_; }

 private:
  [[nodiscard]] protocol::Recovery::HostState state() override;
  [[nodiscard]] bool take_spawn_requested() override;
  [[nodiscard]] protocol::KnownDeaths known_deaths() override;
  void agree(ProcessId voter, const AgreementKey& key, const std::vector<ProcessId>& voters,
             const Vote& vote) override;
  void enter(protocol::Phase phase) override;
  void brief(NodeId newcomer, const protocol::Recovery::Briefing& briefing) override;
  void adopt_plan() override { make_attempt(); }

  [[nodiscard]] const LocalProcesses* running_processes() const;
  void advance_sigterm_grace();
  void serve_early_spawns();
  void replace_attempt();
  void make_attempt();
  void post_newcomer_count();
  void report_recovery(const std::string& crash, bool is_counted) const;
  void mark_earlier_run(protocol::Phase phase);
  void warn_of_sharing(const protocol::Placement& earlier) const;
  void begin_rollback_phase(protocol::Phase phase);
  void freeze();

  const AgentContext& context_;
  Attempt::Services services_;
  Rollback* rollback_;
  protocol::Recovery recovery_;
  std::unique_ptr<Attempt> attempt_;
  std::optional<RollbackMark> first_mark_;
  bool is_closed_ = false;
  bool has_run_ = false;  // The newest attempt.
  SignalRelay signal_relay_{context_.loop, [this] { return running_processes(); }};

  // What a new Attempt must be told, besides the facts that the protocols keep.
  std::vector<protocol::Eviction> evictions_;
  Instant lease_;
  Instant traffic_held_until_;
  std::vector<SpawnRequest> early_spawns_;  // From hosts that have had the next Plan already.
};

}  // namespace tocsin::agent
