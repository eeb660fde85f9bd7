#include "recovery/replacements.hpp"

#include <algorithm>

#include "recovery/placement.hpp"

namespace tocsin::recovery {

std::optional<Offer> Replacements::offer(bool is_early) {
  messaging::Engine& engine = comm_.engine();
  engine.check_for_faults();
  const auto is_dead = [&](ProcessId member) { return engine.is_dead(member); };
  const auto earlier = std::span(comm_.members()).first(comm_.rank());
  if (comm_.failed().empty() || !std::ranges::all_of(earlier, is_dead)) return std::nullopt;

  Offer offer{.parent = comm_.rank(),
              .has_failed = !start(false, is_early) && !start(true, is_early)};
  for (const auto& [rank, process] : started_) offer.replacements.push_back({rank, process});
  return offer;
}

bool Replacements::start(bool is_last_resort, bool is_early) {
  std::vector<bool> usable = nodes_not_evicted(comm_.engine());
  while (std::ranges::count(usable, true) > 0) {
    std::vector<ProcessId> alive;
    std::vector<ProcessId> dead;
    std::vector<board::Spawn> spawns;
    for (int rank = 0; rank < comm_.size(); ++rank) {
      const ProcessId member = comm_.members()[rank];
      if (!comm_.engine().is_dead(member)) {
        alive.push_back(member);
      } else if (const auto started = started_.find(rank); started != started_.end()) {
        alive.push_back(started->second);
      } else {
        dead.push_back(member);
        spawns.push_back(
            {.rank = rank, .is_last_resort = is_last_resort, .repairs = comm_.context_id()});
      }
    }
    if (dead.empty()) return true;

    const std::vector<NodeId> nodes = place_replacements(dead, alive, usable);
    for (std::size_t index = 0; index < spawns.size(); ++index) spawns[index].node = nodes[index];
    const auto started = launcher_.start(spawns);
    bool has_all_started = true;
    for (std::size_t index = 0; index < spawns.size(); ++index) {
      if (started[index]) {
        started_[static_cast<int>(*spawns[index].rank)] = *started[index];
      } else {
        usable[index_of(nodes[index])] = has_all_started = false;
      }
    }
    // Ranks that have died meanwhile are left to the next offer, or a storm could last for ever.
    if (has_all_started || is_early) return true;
  }
  return false;
}

}  // namespace tocsin::recovery
