#include "protocol/checkpoints/machines.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

namespace tocsin::checkpoints {
namespace {

// Returns a function that gives equal numbers to the locations on one machine.
auto identify_machines(const std::vector<Location>& locations) {
  const auto differ_in = [&](std::uint64_t Location::*key) {
    return std::ranges::adjacent_find(locations, std::not_equal_to(), key) != locations.end();
  };
  return [by_kernel = differ_in(&Location::kernel),
          by_address = differ_in(&Location::address)](const Location& location) -> std::uint64_t {
    if (by_kernel) return location.kernel;
    return by_address ? location.address : index_of(location.node);
  };
}

void sort_by_site(std::vector<Location>& locations) {
  std::ranges::sort(locations, {},
                    [](const Location& each) { return std::pair(each.place, each.node); });
  std::map<std::uint64_t, std::uint32_t> first_places;
  for (const Location& location : locations) first_places.emplace(location.rack, location.place);
  std::ranges::stable_sort(locations, {}, [&](const Location& each) {
    return std::pair(each.rack != 0 ? first_places.at(each.rack) : each.place, each.rack);
  });
}

}  // namespace

Machines::Machines(std::vector<Location> locations) {
  sort_by_site(locations);
  const auto machine_of = identify_machines(locations);
  std::map<std::uint64_t, NodeId> numbers;
  for (const Location& location : locations)
    numbers.emplace(machine_of(location), node_at(numbers.size()));
  if (numbers.size() == locations.size() && std::ranges::is_sorted(locations, {}, &Location::node))
    return;

  std::ranges::sort(locations, {}, &Location::node);
  ShardsByNode nodes;
  for (const Location& location : locations) {
    const auto index = static_cast<std::uint32_t>(index_of(location.node));
    append(nodes[numbers.at(machine_of(location))], {index, index});
  }
  nodes_ = Directory(nodes);
}

std::size_t Machines::of(NodeId node) const {
  const std::optional<NodeId> machine = nodes_.node_of(index_of(node));
  return machine ? index_of(*machine) : UINT16_MAX + index_of(node);
}

std::size_t Machines::count_among(const std::vector<NodeId>& nodes) const {
  std::set<std::size_t> machines;
  for (const NodeId node : nodes) machines.insert(of(node));
  return machines.size();
}

std::size_t Machines::most_nodes_on_one() const {
  return std::max<std::size_t>(nodes_.most_on_one_node(), 1);
}

}  // namespace tocsin::checkpoints
