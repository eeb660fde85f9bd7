#pragma once

#include <cstddef>
#include <optional>

#include "agent/protect/checkpointer.hpp"
#include "agent/protect/departure_check.hpp"

namespace tocsin::agent {

// Hands logical nodes that share this host to nodes that have joined, with no work lost.
//
// The host asks for a turn as if it were to leave (Demand::State::crowded). So the job takes a
// checkpoint, stays parked, and checks that an idle host could run the ranks. The host then
// ends the generation instead of leaving, and the next Plan moves the logical nodes.
class Rebalancer {
 public:
  Rebalancer(const AgentContext& context, Demands& demands, DepartureCheck& check)
      : context_(context),
        demands_(demands),
        check_(check),
        first_untried_seat_(context.settings.founder_count()) {}

  // Takes whatever step has become possible. The checkpointer is null during a rollback.
  void advance(Attempt& attempt, const Checkpointer* checkpointer);
  [[nodiscard]] bool has_ended_generation() const { return ended_generation_.has_value(); }

 private:
  [[nodiscard]] std::optional<NodeId> find_idle_newcomer(
      const protocol::Placement& placement) const;

  const AgentContext& context_;
  Demands& demands_;
  DepartureCheck& check_;
  // Each newcomer is tried once, so that one which cannot run the ranks costs no further rollback.
  std::size_t first_untried_seat_;
  std::optional<Generation> ended_generation_;
};

}  // namespace tocsin::agent
