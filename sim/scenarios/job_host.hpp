#pragma once

#include <functional>
#include <set>

#include "protocol/recovery/recovery.hpp"
#include "sim/cluster.hpp"
#include "sim/scenarios/job_checker.hpp"

namespace tocsin::sim {

// A simulated agent's side of protocol::Recovery. Each phase is work of a random length, and what
// befalls the ranks spreads as announcements, as it does among real agents.
class JobHost final : protocol::Recovery::Host {
 public:
  struct Timing {
    Duration phase_max = 10ms;
    Duration run_max = 1s;
  };

  JobHost(Cluster& cluster, JobChecker& checker, NodeId self,
          const protocol::Recovery::Policy& policy, Timing timing);
  JobHost(const JobHost&) = delete;

  void on_event(const protocol::Event& event);

  // A rank dies, if one exists here.
  void crash_rank();
  // The user interrupts the job.
  void stop();
  // From now on no rank can start here.
  void make_unfit() { is_unfit_ = true; }

  [[nodiscard]] const protocol::Recovery& recovery() const { return recovery_; }

 private:
  [[nodiscard]] protocol::Recovery::HostState state() override;
  [[nodiscard]] bool take_spawn_requested() override { return false; }
  void agree(ProcessId voter, const AgreementKey& key, const std::vector<ProcessId>& voters,
             const Vote& vote) override;
  void enter(protocol::Phase phase) override;
  void brief(NodeId newcomer, const protocol::Recovery::Briefing& briefing) override;
  void adopt_plan() override {}

  void prepare();
  void finish(protocol::Phase phase);
  void report_fault();
  void announce(protocol::StatusFlag flag);
  // Runs `action` as the agent would, and then lets the protocol advance.
  void submit(std::function<void()> action);
  // The same, later, unless the phase has been cut short by then.
  void after(Duration limit, std::function<void()> action);
  [[nodiscard]] Generation generation() const { return recovery_.plan().generation; }

  Cluster& cluster_;
  JobChecker& checker_;
  NodeId self_;
  bool protect_;
  Timing timing_;
  protocol::Recovery recovery_;
  protocol::Node* node_ = nullptr;  // Set by the first `submit`.

  std::set<protocol::AnnouncementKey> announced_;
  Nodes evicted_;
  std::uint64_t phases_entered_ = 0;
  bool has_processes_ = false;
  bool is_working_ = false;
  bool has_succeeded_ = false;
  bool is_unfit_ = false;
  protocol::Recovery::Frozen frozen_;
};

}  // namespace tocsin::sim
