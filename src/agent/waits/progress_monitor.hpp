#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "agent/children/local_processes.hpp"
#include "agent/messages.hpp"

namespace tocsin::agent {

// Whether the runtime itself holds up the processes, as for a disk or a majority. That has been
// reported, and the program is not to blame for it.
[[nodiscard]] bool is_runtime_waiting(const AgentContext& context, LocalProcesses& local_processes);

// Detects that no rank of the job has made progress for --progress-warning, and registers a wait
// that names the ranks that the others are waiting for.
//
// A process is idle if it is blocked in one MPI call with no data moving, or makes no MPI call that
// waits or tests. When all of a node's processes have been idle that long, the node reports to the
// lowest live node (the collector), and it reports again when progress resumes. So a job that makes
// progress sends no messages for this, and its ranks keep no counts.
class ProgressMonitor {
 public:
  ProgressMonitor(const AgentContext& context, LocalProcesses& local_processes,
                  std::uint16_t attempt);

  void on_report(NodeId from, const IdleReport& report);
  // The time for which a checkpoint parks the processes is neither idleness nor progress.
  void set_parked(bool is_parked) { is_parked_ = is_parked; }

 private:
  [[nodiscard]] Duration interval() const;
  void check();
  [[nodiscard]] bool probe_processes(Instant now);
  void update_wait();

  const AgentContext& context_;
  LocalProcesses& local_processes_;
  std::uint16_t attempt_;
  Timer timer_;
  // A sum of intervals and not the clock's time, so that a pause of the whole node does not count.
  Duration idle_for_{};
  bool is_parked_ = false;
  std::optional<NodeId> reported_to_;

  // At the collector.
  std::map<NodeId, std::vector<status::LiveProcess>> idle_nodes_;
  WaitRegistry::Registration wait_;
};

}  // namespace tocsin::agent
