#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "agent/protect/checkpointer.hpp"
#include "agent/protect/departure_check.hpp"

namespace tocsin::agent {

// Hands logical nodes that share this host to nodes that have joined, with no work lost.
//
// The host asks for a turn as if it were to leave (Demand::State::crowded). So the job takes a
// checkpoint, stays parked, and checks that an idle host could run the ranks. All crowded hosts
// share that turn, and are relieved in the order of their seats. Once each has told what it has
// found, they end the generation instead of leaving, and the next Plan moves the logical nodes.
class Rebalancer {
 public:
  Rebalancer(const AgentContext& context, Demands& demands, DepartureCheck& check)
      : context_(context),
        demands_(demands),
        check_(check),
        first_untried_seat_(context.settings.founder_count()) {}

  // Takes whatever step has become possible. The checkpointer is null during a rollback.
  void advance(Attempt& attempt, const Checkpointer* checkpointer);
  [[nodiscard]] bool hands_over_ranks() const { return finding_ && finding_->heir; }

 private:
  // What this host has found out in its turn. It holds while the ranks stay parked.
  struct Finding {
    Generation generation = 0;
    store::Version version;
    std::size_t seat_count = 0;
    std::optional<NodeId> heir;  // The first newcomer that is to get ranks from it.
    bool has_ended_generation = false;
  };

  [[nodiscard]] std::vector<NodeId> idle_newcomers(const protocol::Placement& placement) const;
  // The hosts in this turn that come before this one.
  [[nodiscard]] std::vector<NodeId> relieved_first() const;
  [[nodiscard]] std::optional<NodeId> predict_heir(const protocol::Placement& placement) const;
  void examine(const Attempt& attempt, const store::Version& version);
  void conclude(Attempt& attempt);
  void end_turn();

  const AgentContext& context_;
  Demands& demands_;
  DepartureCheck& check_;
  // Each newcomer is tried once, so that one which cannot run the ranks costs no further rollback.
  std::size_t first_untried_seat_;
  std::optional<Finding> finding_;
};

}  // namespace tocsin::agent
