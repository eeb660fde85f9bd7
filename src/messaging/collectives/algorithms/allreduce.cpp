// Chooses between the two ways to allreduce. The choice rests only on what all ranks agree on.
#include <algorithm>

#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {

void allreduce(Schedule& schedule, const Layout& layout, const void* input, Buffer result) {
  // Halving takes twice the rounds, and a round between nodes costs more.
  const std::size_t worth_halving = layout.node_count() == 1 ? 4 << 10 : 32 << 10;
  if (result.size() == 0) return;
  if (result.size() < worth_halving) return allreduce_by_exchange(schedule, layout, input, result);

  // Where rounds are cheap, it pays to finish one piece while that is still in the cache.
  constexpr std::size_t piece_size = 256 << 10;
  const std::size_t piece =
      layout.roomy() ? std::max<std::size_t>(1, piece_size / result.type->size()) : result.count;
  const ConstBuffer whole{input, result.count, result.type};
  for (std::size_t done = 0; done < result.count; done += piece) {
    const auto first = static_cast<std::ptrdiff_t>(done);
    const std::size_t count = std::min(piece, result.count - done);
    reduce_by_halving(schedule, layout, Audience::everyone, whole.slice(first, count).base,
                      result.slice(first, count));
  }
}

// Nobody has the result of an allreduce before everybody has entered it, even if that is empty.
void barrier(Schedule& schedule, const Layout& layout) {
  allreduce_by_exchange(schedule, layout, nullptr, writable_buffer_of({}));
}

}  // namespace tocsin::messaging::collectives
