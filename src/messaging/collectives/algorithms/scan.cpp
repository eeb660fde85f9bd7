// Hillis and Steele's scan: in each round a rank passes on the total of a stretch that ends with
// itself, and the stretch doubles. Costs log2(ranks) rounds, each with the whole message.
#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {

void scan(Schedule& schedule, const Layout& layout, const void* input, Buffer result,
          Prefix prefix) {
  if (result.size() == 0) return;
  const Team team = layout.all();
  const bool exclusive = prefix == Prefix::exclusive;
  const Buffer stretch = exclusive ? schedule.scratch_like(result) : result;
  const Buffer incoming = schedule.scratch_like(result);
  schedule.copy({input, result.count, result.type}, stretch);

  for (int distance = 1; distance < team.size(); distance *= 2) {
    const bool has_lower = team.self >= distance;
    if (has_lower) schedule.receive(team[team.self - distance], incoming);
    if (team.self + distance < team.size()) schedule.send(team[team.self + distance], stretch);
    schedule.wait();
    if (!has_lower) continue;
    schedule.combine(incoming.base, stretch.base, stretch);
    if (exclusive && distance == 1) schedule.copy(incoming, result);
    if (exclusive && distance > 1) schedule.combine(incoming.base, result.base, result);
  }
}

}  // namespace tocsin::messaging::collectives
