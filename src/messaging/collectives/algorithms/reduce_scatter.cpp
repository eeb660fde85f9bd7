// In a small group with a long message, each rank sends every other its share, and combines what it
// gets: the least data possible, in (ranks - 1) rounds. Otherwise this is an allreduce of which
// each rank keeps its share: twice the data, but few rounds and few peers.
#include <numeric>

#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {
namespace {

ConstBuffer share_of(ConstBuffer whole, std::span<const int> counts, int rank) {
  return whole.slice(std::accumulate(counts.begin(), counts.begin() + rank, std::ptrdiff_t{0}),
                     counts[rank]);
}

// Returns the total, which is apart from the input: that may be the result's own memory.
ConstBuffer pairwise(Schedule& schedule, Team team, ConstBuffer whole,
                     std::span<const int> counts) {
  ConstBuffer total = share_of(whole, counts, team.self);
  const Buffer incoming = schedule.scratch_like(total);
  const Buffer accumulator = schedule.scratch_like(total);
  for (int distance = 1; distance < team.size(); ++distance) {
    schedule.receive(team.around(-distance), incoming);
    schedule.send(team.around(distance),
                  share_of(whole, counts, (team.self + distance) % team.size()));
    schedule.wait();
    schedule.combine(incoming.base, total.base, accumulator);
    total = accumulator;
  }
  return total;
}

}  // namespace

void reduce_scatter(Schedule& schedule, const Layout& layout, const void* input,
                    std::span<const int> counts, Buffer result) {
  const ConstBuffer whole{input, std::accumulate(counts.begin(), counts.end(), std::size_t{0}),
                          result.type};
  if (layout.size() <= small_group && whole.size() > layout.size() * short_message &&
      schedule.reduction().commutative()) {
    return schedule.copy(pairwise(schedule, layout.all(), whole, counts), result);
  }
  const Buffer total = schedule.scratch_like(whole);
  allreduce(schedule, layout, input, total);
  schedule.copy(share_of(total, counts, layout.self()), result);
}

}  // namespace tocsin::messaging::collectives
