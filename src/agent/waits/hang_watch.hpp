#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "agent/children/local_processes.hpp"
#include "agent/job/failure_attribution.hpp"
#include "agent/messages.hpp"
#include "agent/waits/operation_counts.hpp"

namespace tocsin::agent {

// Carries out --hang-timeout: if no process of the job begins an MPI operation for that long, the
// job is rolled back, restarted or ended. It is all one whether the ranks sleep, poll or spin.
//
// A node tells the lowest live node when its own processes have stood still for the timeout, and
// again if one goes on. So a job that makes progress sends no messages for this.
class HangWatch {
 public:
  HangWatch(const AgentContext& context, LocalProcesses& processes, FailureAttribution& attribution,
            std::uint16_t attempt, std::uint16_t restarts, std::span<const NodeId> hosts);

  void on_report(NodeId from, const HangReport& report);
  // The time for which a checkpoint parks the processes does not count.
  void set_parked(bool is_parked) { is_parked_ = is_parked; }
  // For a protected job, whose rollbacks have no limit of their own. `hangs` outlasts the attempt,
  // and is set to 0 at each new checkpoint.
  void count_in(int& hangs) { hangs_ = &hangs; }

 private:
  using State = HangReport::State;

  void check();
  void act_if_all_stand_still();

  const AgentContext& context_;
  LocalProcesses& processes_;
  FailureAttribution& attribution_;
  std::uint16_t attempt_;
  std::uint16_t restarts_;
  std::vector<NodeId> hosts_;
  Timer timer_{context_.loop, [this] { check(); }};
  OperationCounts counts_;
  // Checks are counted in place of time, so that a pause of the whole node does not count.
  int idle_checks_ = 0;
  bool is_parked_ = false;
  std::pair<NodeId, State> reported_{};

  // At the lowest live node.
  std::map<NodeId, State> states_;
  int* hangs_ = nullptr;
  bool has_acted_ = false;
};

}  // namespace tocsin::agent
