#pragma once

#include <deque>

#include "sim/scenarios/job_host.hpp"

namespace tocsin::sim {

// A job that is restarted or rolled back after each fault, on every host of the cluster, to its
// end.
class JobWorkload {
 public:
  JobWorkload(Cluster& cluster, const protocol::Recovery::Policy& policy, JobHost::Timing timing);
  // With a random policy and timing.
  explicit JobWorkload(Cluster& cluster);
  JobWorkload(const JobWorkload&) = delete;

  [[nodiscard]] JobHost& host(NodeId node) { return hosts_[index_of(node)]; }
  [[nodiscard]] JobHost& any_host() { return hosts_[cluster_.random().below(hosts_.size())]; }
  // Whether every live host is in `phase` of `generation`.
  [[nodiscard]] bool is_in(Generation generation, protocol::Phase phase) const;
  [[nodiscard]] bool is_finished() const;

 private:
  Cluster& cluster_;
  JobChecker checker_;
  std::deque<JobHost> hosts_;
};

// A JobWorkload whose ranks crash often, among other faults. Throws Violation.
void run_recoveries(std::uint64_t seed, bool trace = false);
// The same, while machines ask to join. Some give up before they learn that they were admitted.
void run_joins(std::uint64_t seed, bool trace = false);

}  // namespace tocsin::sim
