// In a small group with a long message, each rank sends every other its chunk and reduces the
// chunks that it receives, which moves the least data possible. Otherwise each rank keeps its chunk
// of an allreduce: twice the data, but few rounds and few peers.
#include <numeric>

#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {

void reduce_scatter(Schedule& schedule, const Layout& layout, const void* input,
                    std::span<const std::int64_t> counts, Buffer result) {
  const ConstBuffer whole{
      input, static_cast<std::size_t>(std::reduce(counts.begin(), counts.end())), result.type};
  const std::size_t worth_chunking = layout.has_core_per_rank() ? 128 : short_message;
  if (layout.size() <= small_group && whole.size() > layout.size() * worth_chunking) {
    const Buffer total = input == result.base ? schedule.scratch_like(result) : result;
    reduce_scatter_chunks(schedule, layout.all(), Chunks::counted(counts), whole, total);
    return schedule.copy(total, result);
  }
  const Buffer total = schedule.scratch_like(whole);
  allreduce(schedule, layout, input, total);
  const auto start =
      std::accumulate(counts.begin(), counts.begin() + layout.self(), std::ptrdiff_t{0});
  schedule.copy(total.slice(start, result.count), result);
}

}  // namespace tocsin::messaging::collectives
