#pragma once

#include <map>
#include <set>

#include "agent/children/exit_record.hpp"
#include "agent/context.hpp"
#include "agent/topics.hpp"
#include "protocol/recovery/death_notes.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

// Which processes of an attempt have died, and of which deaths the program has been told.
//
// A node knows the deaths of its own processes. If it is lost, all that it held count as dead: its
// first ranks, and the spawned processes that it has announced as its residents. A spawned process
// counts once it has joined the job. Until then it has done none of the program's work, and its
// parent may not even know of it.
class DeathLedger {
 public:
  DeathLedger(const AgentContext& context, const protocol::Placement& placement,
              Generation attempt);

  // Local events.
  void on_joined(ProcessId spawned);
  void on_exit_record(const ExitRecord& record);
  // It has succeeded and its output is safe, so the loss of its node would cost nothing of it.
  void on_finished(ProcessId spawned);
  void on_told(std::span<const ProcessId> dead);
  void announce_told();  // It follows by itself, but a node that leaves may be gone by then.

  // Events from any node.
  void on_announced(const protocol::Announcement& announcement);
  void on_eviction(NodeId node) { evicted_.insert(node); }

  // One of the processes that were on that node, unless it was an empty spare.
  [[nodiscard]] std::optional<ProcessId> any_process_on(NodeId node) const;
  [[nodiscard]] protocol::KnownDeaths known_deaths() const;

 private:
  void announce_residents();

  const AgentContext& context_;
  const protocol::Placement& placement_;
  Generation attempt_;
  protocol::KnownDeaths deaths_;
  std::set<NodeId> evicted_;
  std::map<NodeId, std::set<ProcessId>> residents_;
  std::uint64_t residents_version_ = 0;
  std::set<ProcessId> unannounced_;  // Of `deaths_.told`.
  Timer residents_timer_;
  Timer told_timer_;
};

}  // namespace tocsin::agent
