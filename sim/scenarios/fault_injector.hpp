#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "sim/cluster.hpp"
#include "sim/scenarios/job_workload.hpp"

namespace tocsin::sim {

// Injects random faults. Each seed enables only a few kinds (swarm testing), because bugs that need
// many faults of one kind rarely show when all kinds are mixed.
class FaultInjector {
 public:
  enum class FaultProfile : std::uint8_t {
    harmless,   // Only faults that must be tolerated. No node may be evicted.
    targeted,   // Single nodes fail. No other node may be evicted.
    arbitrary,  // Anything. Only safety and eventual progress are demanded.
  };

  FaultInjector(Cluster& cluster, FaultProfile profile, JobWorkload& job);
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;

  // Schedules faults from now on. None begins after `duration`.
  void start(Duration duration);

 private:
  using Fault = void (FaultInjector::*)();

  void inject_fault();
  void check_evictions(NodeId node, const protocol::ViewChanged& change);

  void kill_rank();
  void brief_pause();
  void crash_node();
  void kill_agent();
  void power_off_node();
  void make_node_leave();
  void freeze_node();
  void isolate_node();
  void crash_job();
  void pause_nodes();
  void partition();
  void cut_one_way();
  void degrade_paths();
  void report_unreachable();
  void change_network_conditions();

  [[nodiscard]] NodeId draw_victim();
  [[nodiscard]] Nodes draw_nodes();
  [[nodiscard]] Duration draw_length();
  void pause_for(const Nodes& nodes, Duration length);
  void heal_after(SimulatedNetwork::CutId cut, Duration length);

  Cluster& cluster_;
  JobWorkload& job_;
  Random& random_;
  FaultProfile profile_;
  std::vector<Fault> faults_;
  Duration gap_max_;
  Instant end_;
  Instant next_brief_pause_;
  std::set<NodeId> victims_;
  std::map<NodeId, Instant> cut_off_until_;
};

}  // namespace tocsin::sim
