#include "messaging/collectives/algorithms/patterns.hpp"

#include <algorithm>

namespace tocsin::messaging::collectives {

void tree_broadcast(Schedule& schedule, const Tree& tree, Buffer buffer) {
  if (tree.parent) {
    schedule.receive(*tree.parent, buffer);
    schedule.wait();
  }
  // The largest subtree goes first, since it takes longest to finish.
  for (auto child = tree.children.rbegin(); child != tree.children.rend(); ++child) {
    schedule.send(child->peer, buffer);
    if (buffer.size() > short_message) schedule.wait();
  }
  schedule.wait();
}

// Bruck's algorithm: the range that a rank holds doubles in each round. Data stays at its final
// offset, which avoids the final rotation but takes a second message where a range wraps around.
void allgather_in_team(Schedule& schedule, Team team, Buffer bytes,
                       std::span<const std::size_t> offsets) {
  const int size = team.size();
  const auto each_range = [&](int first, int ranks, auto transfer) {
    const auto range = [&](int from, int to) {
      if (offsets[to] == offsets[from]) return;
      transfer(bytes.slice(offsets[from], offsets[to] - offsets[from]));
    };
    range(first, std::min(size, first + ranks));
    if (first + ranks > size) range(0, first + ranks - size);
  };
  for (int held = 1; held < size; held *= 2) {
    const int ranks = std::min(held, size - held);
    each_range((team.self + held) % size, ranks,
               [&](Buffer part) { schedule.receive(team.around(held), part); });
    each_range(team.self, ranks, [&](Buffer part) { schedule.send(team.around(-held), part); });
    schedule.wait();
  }
}

// In step s a rank sends to the one s ahead, so no rank is the target of all the others at once.
// Both ends know when a block is empty, so a sparse exchange opens no unneeded connections.
void exchange_blocks(Schedule& schedule, Team peers, const ConstBlocks& to_each,
                     const Blocks& from_each, std::optional<int> local_size) {
  constexpr int steps_at_once = 32;
  const auto fit = schedule.carry(Fit::whole);
  const int steps = std::max(local_size.value_or(0), peers.size());
  const auto wrapped = [steps](int index) { return index < steps ? index : index - steps; };
  for (int first = local_size ? 0 : 1; first < steps; first += steps_at_once) {
    schedule.wait();
    const int end = std::min(steps, first + steps_at_once);
    for (int step = first; step < end; ++step) {
      const int target = wrapped(peers.self + step);
      if (target >= peers.size() || to_each[target].size() == 0) continue;
      schedule.send_among_many(peers[target], to_each[target]);
    }
    for (int step = first; step < end; ++step) {
      const int source = wrapped(peers.self + steps - step);
      if (source >= peers.size() || from_each[source].size() == 0) continue;
      schedule.receive(peers[source], from_each[source]);
    }
  }
  if (!local_size) schedule.copy(to_each[peers.self], from_each[peers.self]);
  schedule.wait();
}

}  // namespace tocsin::messaging::collectives
