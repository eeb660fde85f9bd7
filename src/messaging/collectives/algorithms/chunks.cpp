// Reduce-scatter and allgather for a small group, by direct exchange between all pairs. Each rank
// is responsible for one chunk of the message, so no byte is forwarded more than once.
#include <algorithm>
#include <ranges>

#include "messaging/collectives/algorithms/patterns.hpp"
#include "messaging/collectives/pairwise.hpp"

namespace tocsin::messaging::collectives {

Chunks Chunks::even(std::size_t count, int team_size, std::optional<int> left_out) {
  const std::size_t recipients = left_out ? team_size - 1 : team_size;
  Chunks chunks;
  for (std::size_t taken = 0; const int index : std::views::iota(0, team_size)) {
    if (index != left_out) ++taken;
    chunks.starts_.push_back(count / recipients * taken + std::min(taken, count % recipients));
  }
  return chunks;
}

Chunks Chunks::counted(std::span<const std::int64_t> counts) {
  Chunks chunks;
  for (const std::int64_t count : counts) chunks.starts_.push_back(chunks.starts_.back() + count);
  return chunks;
}

std::size_t Chunks::largest() const {
  std::size_t most = 0;
  for (std::size_t end = 1; end < starts_.size(); ++end) {
    most = std::max(most, starts_[end] - starts_[end - 1]);
  }
  return most;
}

void reduce_scatter_chunks(Schedule& schedule, Team team, const Chunks& chunks, ConstBuffer whole,
                           Buffer result) {
  // Receives as many chunks at once as fit in the cache. All ranks compute the same number.
  constexpr std::size_t cache_budget = 256 << 10;
  const auto at_once = static_cast<int>(std::clamp<std::size_t>(
      cache_budget / (chunks.largest() * whole.type->size()), 1, team.size()));
  const PairwiseOrder order(team.size());
  PairwiseSum sum(schedule, team, chunks.of(whole, team.self).base, result);
  for (int first = 1; first < team.size(); first += at_once) {
    const int batch = std::min(at_once, team.size() - first);
    for (int step = 0; step < batch; ++step) {
      const int target = team.index_around(first + step);
      schedule.send_among_many(team[target], chunks.of(whole, target));
    }
    boost::container::small_vector<void*, small_group> incoming;
    for (int step = 0; step < batch; ++step) {
      incoming.push_back(sum.receive(team.around(-first - step)));
    }
    schedule.wait();
    for (int step = 0; step < batch; ++step) {
      sum.add(order.leaf_of(team.index_around(-first - step)), 1, incoming[step]);
    }
  }
  schedule.copy({sum.own(), result.count, result.type}, result);
}

void allgather_chunks(Schedule& schedule, Team team, const Chunks& chunks, Buffer whole,
                      std::optional<int> left_out) {
  for (int distance = 1; distance < team.size(); ++distance) {
    const int target = team.index_around(distance);
    if (target != left_out) schedule.send_among_many(team[target], chunks.of(whole, team.self));
  }
  for (int distance = 1; distance < team.size(); ++distance) {
    const int source = team.index_around(-distance);
    if (source != left_out) schedule.receive(team[source], chunks.of(whole, source));
  }
  schedule.wait();
}

}  // namespace tocsin::messaging::collectives
