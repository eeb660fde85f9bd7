#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/recovery/recovery.hpp"
#include "sim/cluster.hpp"

namespace tocsin::sim {

// Checks what the hosts do under protocol::Recovery against promises 11, 12, 14 and 18 to 20. An
// evicted host may still be running, but it is fenced, so no other host has to wait for it.
class JobChecker {
 public:
  JobChecker(Cluster& cluster, const protocol::Recovery::Policy& policy)
      : cluster_(cluster), policy_(policy) {}

  // A host is about to act on the phase that `recovery` has entered.
  void on_enter(NodeId host, const protocol::Recovery& recovery);
  // A host has done the work of a phase. That of `kill` or `finalize` leaves it with no process.
  void on_done(NodeId host, Generation generation, protocol::Phase phase);
  void on_started(NodeId host, Generation generation) { processes_[host] = generation; }
  void on_frozen(NodeId host, const protocol::Recovery::Frozen& frozen) { frozen_[host] = frozen; }
  // The user or the program has asked for the job to end.
  void on_stop() { may_fail_ = true; }

 private:
  struct Run {
    protocol::Plan plan;
    Nodes hosts;  // Not yet evicted when the plan was first reported.
    std::set<std::pair<protocol::Phase, NodeId>> done;
  };

  void check_plan(NodeId host, const protocol::Plan& plan);
  void check_barrier(NodeId host, const Run& run, protocol::Phase before) const;
  void check_finalize(NodeId host, const Run& run) const;
  void check_end(NodeId host, const protocol::Recovery& recovery);
  void check_no_process_is_left(NodeId host) const;
  [[nodiscard]] bool is_fenced(NodeId host) const {
    return cluster_.checker().is_evicted_anywhere(host);
  }

  Cluster& cluster_;
  protocol::Recovery::Policy policy_;
  std::map<Generation, Run> runs_;
  std::map<NodeId, Generation> processes_;
  std::map<NodeId, protocol::Recovery::Frozen> frozen_;
  std::optional<std::pair<Generation, protocol::StatusFlags>> result_;
  bool may_fail_ = false;
};

}  // namespace tocsin::sim
