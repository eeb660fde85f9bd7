#pragma once

#include "base/ids.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

// Translates process ids where they cross between the agent and its ranks. The ranks of a protected
// job use logical ids, which stay valid in their images. All others use physical ids, as the agents
// do. See protocol::Placement.
class ProcessNames {
 public:
  ProcessNames(const protocol::Placement& placement, Generation generation, bool are_logical)
      : placement_(placement), generation_(generation), are_logical_(are_logical) {}

  [[nodiscard]] ProcessId for_ranks(ProcessId physical) const {
    return are_logical_ ? placement_.logical(physical) : physical;
  }
  [[nodiscard]] ProcessId for_agents(ProcessId from_a_rank) const {
    return are_logical_ ? placement_.physical(from_a_rank, generation_) : from_a_rank;
  }
  // The host of a node that a rank names. A protected process can be spawned only into a logical
  // node that has ranks, since only those move to another host when theirs is lost.
  [[nodiscard]] std::optional<NodeId> host_for_spawn(NodeId node) const {
    if (!are_logical_) return node;
    if (index_of(node) >= placement_.blocks().size()) return std::nullopt;
    return placement_.host_of(node);
  }

 private:
  const protocol::Placement& placement_;
  Generation generation_;
  bool are_logical_;
};

}  // namespace tocsin::agent
