#include "launch/cores/mapping.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/error.hpp"

namespace tocsin::launch {
namespace {

// What a rank gets to itself is a core, or a hardware thread if it is asked for or cores are short.
Level unit_for(const Topology& topology, const Binding& binding, std::size_t rank_count) {
  const bool are_cores_short =
      rank_count * binding.cores_per_rank.value_or(1) > topology.at(Level::core).size();
  const bool is_asked_for =
      binding.counts_hwthreads || binding.map_by.value_or(binding.level()) == Level::hwthread;
  return are_cores_short || is_asked_for ? Level::hwthread : Level::core;
}

// For each part that ranks are dealt to, its units.
std::vector<std::deque<Core>> units_by_part(const Topology& topology, Level part_level,
                                            Level unit) {
  const std::vector<Core>& units = topology.at(unit);
  if (part_level <= unit) return {{units.begin(), units.end()}};
  std::vector<std::deque<Core>> parts;
  auto next = units.begin();
  for (const Core& part : topology.at(part_level)) {
    parts.emplace_back();
    while (next != units.end() && std::ranges::count(part, next->front()) > 0)
      parts.back().push_back(*next++);
  }
  return parts;
}

void bind_around(const Core& unit, const Topology& topology, Level level, cpu_set_t& bound) {
  const auto holds_unit = [&](const Core& part) {
    return std::ranges::count(part, unit.front()) > 0;
  };
  const Core& threads =
      level == Level::core ? unit : *std::ranges::find_if(topology.at(level), holds_unit);
  for (const unsigned thread : threads) CPU_SET(thread, &bound);
}

Error too_small(const Topology& topology, std::size_t rank_count) {
  return Error(
      fmt::format("{} ranks do not fit on this machine as --map-by or --bind-to asks\n"
                  "  The job may use {} of its cores, in {} of its sockets.",
                  rank_count, topology.at(Level::core).size(), topology.at(Level::socket).size()));
}

}  // namespace

std::vector<cpu_set_t> map_ranks(const Topology& topology, const Binding& binding,
                                 std::size_t rank_count) {
  const Level level = binding.level();
  const Level unit = unit_for(topology, binding, rank_count);
  const bool is_exact = binding.cores_per_rank || binding.ranks_per_part;
  // A socket can be shared by more ranks than it has cores, so they then take none of their own.
  const bool is_overloaded = !is_exact && rank_count > topology.at(unit).size();
  if (topology.at(unit).empty() || (is_overloaded && level <= Level::core)) return {};

  // Ranks fill the cores in order, unless they are to be dealt to larger parts.
  const Level part_level = binding.map_by.value_or(level);
  const bool fills = part_level <= Level::core && !binding.ranks_per_part;
  std::vector<std::deque<Core>> parts = units_by_part(topology, fills ? unit : part_level, unit);
  const std::size_t width = binding.cores_per_rank.value_or(1);
  const auto has_room = [width](const std::deque<Core>& part) { return part.size() >= width; };
  if (binding.ranks_per_part &&
      rank_count > *binding.ranks_per_part * topology.at(part_level).size())
    throw too_small(topology, rank_count);
  // For each part, the ranks that have been dealt to it.
  std::vector<std::vector<std::size_t>> dealt(parts.size());
  std::vector<cpu_set_t> shares(rank_count);
  std::size_t turn = 0;
  for (std::size_t rank = 0; rank < rank_count; ++rank) {
    if (binding.ranks_per_part && parts.size() > 1) {
      turn = rank / *binding.ranks_per_part;
    } else if (std::ranges::any_of(parts, has_room)) {
      while (!has_room(parts[turn % parts.size()])) ++turn;
    }
    dealt[turn % parts.size()].push_back(rank);
    std::deque<Core>& part = parts[turn++ % parts.size()];
    if (!has_room(part)) throw too_small(topology, rank_count);
    for (std::size_t taken = 0; taken < width; ++taken) {
      bind_around(part.front(), topology, level, shares[rank]);
      if (is_overloaded) part.push_back(part.front());
      part.pop_front();
    }
  }
  if (!binding.ranks_in_core_order) return shares;
  std::vector<cpu_set_t> sorted;
  for (const std::vector<std::size_t>& ranks : dealt) {
    for (const std::size_t rank : ranks) sorted.push_back(shares[rank]);
  }
  return sorted;
}

}  // namespace tocsin::launch
