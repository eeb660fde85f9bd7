#pragma once

#include "agent/checkpoint_server_host.hpp"
#include "agent/children/input_record.hpp"
#include "agent/children/local_processes.hpp"
#include "agent/job/agreement_proxy.hpp"
#include "agent/job/crash_loop_detector.hpp"
#include "agent/job/early_exits.hpp"
#include "agent/job/failure_attribution.hpp"
#include "agent/job/host_health.hpp"
#include "agent/job/spawner.hpp"
#include "agent/job/termination.hpp"
#include "agent/network/connection_manager.hpp"
#include "agent/output/flusher.hpp"
#include "agent/waits/busy_gauge.hpp"
#include "agent/waits/hang_watch.hpp"
#include "agent/waits/progress_monitor.hpp"
#include "base/lifetime.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

// One run of the program, as this node sees it. It serves the local processes' requests, and passes
// the protocols' events to them. A recovery replaces the whole object, board included, so no state
// leaks into the next attempt.
class Attempt final : Process::Observer {
 public:
  struct Services {
    Resources& resources;
    Program& program;
    ConnectionManager& connections;
    CheckpointServerHost& checkpoint_server;
    HostHealth& host_health;
    OutputFlusher& output;
    std::set<std::string>& temporary_files;
    InputRecord& input_record;
  };

  // For the generation that `recovery` has planned. `earlier` is the attempt before, if any.
  Attempt(const AgentContext& context, Services services, const protocol::Recovery& recovery,
          const Attempt* earlier);

  // Events from the protocols. They are posted on the board, and one call of `wake` then wakes the
  // ranks for all of them.
  void on_revoked(ContextId group);
  void on_died(const Death& death);
  void on_eviction(const protocol::Eviction& eviction);
  void on_lease(Instant until) { local_processes_.on_lease(until); }
  void on_decided(const protocol::Decided& decided);
  void on_announced(const protocol::Announcement& announcement);
  void wake();

  // This host cannot run its ranks. Ends the attempt, or the job if no other host would do better.
  void on_unfit(const std::string& reason);
  // Only the first of those. False if no other host can be tried.
  [[nodiscard]] bool move_first_ranks(const std::string& cause);
  void kill();

  // Calls `done`, unless the job has to stop, once what was printed so far has left this machine.
  // If the launcher does not answer, that is noted as a gap, unless `on_unsent` is there to be
  // called instead.
  void flush_output(std::function<void()> done, std::function<void()> on_unsent = nullptr);
  // For when no process is left. Begins the last flush, if that is due.
  [[nodiscard]] bool has_delivered_output();

  // Whether it has yet to learn if ranks that have exited with 0 fail the job.
  [[nodiscard]] bool is_judging_exits() const {
    return (wrapper_search_ == Search::running || services_.program.scripts().is_judging()) &&
           !local_processes_.is_terminated();
  }

  // The filter sees each request of a local process first, and returns true if it has served it.
  using RequestFilter = std::function<bool(Process&, board::AgentRequest&, std::span<Descriptor>)>;
  void filter_requests(RequestFilter filter) { filter_ = std::move(filter); }
  // In between, requests for links within a node wait.
  void hold_new_links() { held_links_.emplace(); }
  void release_new_links();

  [[nodiscard]] ConnectReply admit(ProcessId local, std::uint32_t dial_number);
  void on_link(const ProcessLink& link, Descriptor socket, bool dialled_here);

  // The hosts that blocked calls of local processes wait for, and since when.
  [[nodiscard]] std::map<NodeId, Instant> awaited_hosts(Instant now);

  [[nodiscard]] std::uint16_t number() const { return number_; }
  [[nodiscard]] std::uint16_t restarts() const { return restarts_; }
  [[nodiscard]] const protocol::Placement& placement() const { return placement_; }
  // Spares included, but not the nodes that have joined since this attempt was planned.
  [[nodiscard]] std::span<const NodeId> hosts() const { return recovery_.plan().hosts; }
  // Ranks whose original process was reported dead, on any node. Evictions are not included.
  [[nodiscard]] const std::set<std::uint32_t>& dead_ranks() const { return dead_ranks_; }
  // For each rank that has died on this node, its latest death.
  [[nodiscard]] const std::map<std::uint32_t, ExitRecord>& deaths_here() const {
    return deaths_here_;
  }
  [[nodiscard]] LocalProcesses& local_processes() { return local_processes_; }
  [[nodiscard]] Spawner& spawner() { return spawner_; }
  [[nodiscard]] store::ServerInterface& checkpoint_server() const {
    return services_.checkpoint_server.server();
  }
  [[nodiscard]] EarlyExits& early_exits() { return early_exits_; }
  [[nodiscard]] FailureAttribution& attribution() { return attribution_; }
  [[nodiscard]] Termination& termination() { return termination_; }
  [[nodiscard]] ProgressMonitor& progress_monitor() { return progress_monitor_; }
  [[nodiscard]] HangWatch& hang_watch() { return hang_watch_; }
  [[nodiscard]] const BusyGauge& busy_gauge() const { return busy_gauge_; }

 private:
  void on_request(Process& process, board::AgentRequest request,
                  std::vector<Descriptor> descriptors) override;
  void on_ended(Process& process) override;
  void on_exit_record(const ExitRecord& exit_record) override;

  [[nodiscard]] const ProcessNames& names() const { return local_processes_.names(); }
  void note_loss_by_notice();
  void post_failure(const board::FailureRecord& failure);
  [[nodiscard]] CrashLoopDetector::Checkpoints checkpoints() const;
  void stop_if_crash_looping(const ExitRecord& exit_record);
  void check_for_ranks_that_ran_alone();
  void refuse_shadowing_scripts();
  void on_start_failure(const LocalProcesses::StartFailure& failure);
  void go_round_or_stop(const LocalProcesses::StartFailure& failure, bool is_spawn);
  // False if no other host can be tried.
  [[nodiscard]] bool move_replacements(const std::string& cause);
  void stop_for_host(const std::string& error);
  void on_code_loaded(Process& process, const board::CodeLoaded& loaded);
  void pass_on(const board::ShareMemory& share, std::span<const Descriptor> descriptors);
  void on_corrupt_record(const Process& process, const board::RecordCorrupted& record);
  void dial(const ProcessLink& link);
  void link_within_node(const ProcessLink& link);

  const AgentContext& context_;
  Services services_;
  const protocol::Recovery& recovery_;
  std::uint16_t number_;
  std::uint16_t restarts_ = recovery_.plan().restarts;
  protocol::Placement placement_;
  std::map<std::uint32_t, ExitRecord> deaths_here_;
  std::set<std::uint32_t> dead_ranks_;
  std::set<NodeId> linked_hosts_;   // Those to which a local process has had a link.
  std::set<ProcessId> ended_late_;  // When the attempt was over already.
  CrashLoopDetector crash_loops_;
  LocalProcesses local_processes_;
  AgreementProxy agreement_proxy_;
  Spawner spawner_;
  EarlyExits early_exits_{context_, local_processes_, number_};
  FailureAttribution attribution_;
  Termination termination_;
  ProgressMonitor progress_monitor_{context_, local_processes_, number_};
  HangWatch hang_watch_{context_, local_processes_, attribution_, number_, restarts_, hosts()};
  BusyGauge busy_gauge_{context_, number(), local_processes_};
  enum class Search : std::uint8_t { not_begun, running, done };
  Search wrapper_search_ = Search::not_begun;
  bool has_warned_of_corruption_ = false;
  bool has_warned_of_tcp_ = false;
  bool has_warned_of_copies_ = false;
  RequestFilter filter_;
  std::optional<std::vector<ProcessLink>> held_links_;
  // How many processes had been forwarded when the last flush began, and when it ended.
  std::size_t flushing_count_ = 0;
  std::size_t flushed_count_ = 0;
  bool is_killed_by_shutdown_ = false;  // A process has been killed since the host got notice.
  Lifetime lifetime_;
  bool has_events_ = false;
  bool has_events_for_others_ = false;  // Revokes of contexts not in use here, which woke nobody.
};

}  // namespace tocsin::agent
