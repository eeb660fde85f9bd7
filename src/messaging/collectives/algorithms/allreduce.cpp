// Chooses between the two ways to allreduce. The choice rests only on what all ranks agree on.
#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {

void allreduce(Schedule& schedule, const Layout& layout, const void* input, Buffer result) {
  constexpr std::size_t worth_halving = 8 << 10;
  if (result.size() == 0) return;
  if (result.size() < worth_halving) return allreduce_by_exchange(schedule, layout, input, result);
  allreduce_by_halving(schedule, layout, input, result);
}

// Nobody has the result of an allreduce before everybody has entered it, even if that is empty.
void barrier(Schedule& schedule, const Layout& layout) {
  allreduce_by_exchange(schedule, layout, nullptr, writable_buffer_of({}));
}

}  // namespace tocsin::messaging::collectives
