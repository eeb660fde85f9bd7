#include "protocol/checkpoints/tolerance.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

namespace tocsin::checkpoints {
namespace {

// `machines` has the machine of each of a stripe's nodes, of which `slack` may be lost. Returns how
// many machines may be, if they are those with the most nodes.
std::size_t machines_within(const std::vector<std::size_t>& machines, std::size_t slack) {
  std::map<std::size_t, std::size_t> nodes_on;
  for (const std::size_t machine : machines) ++nodes_on[machine];
  std::multiset<std::size_t, std::greater<>> sizes;
  for (const auto& [machine, size] : nodes_on) sizes.insert(size);
  std::size_t count = 0;
  for (const std::size_t size : sizes) {
    if (size > slack) break;
    slack -= size;
    ++count;
  }
  return count;
}

}  // namespace

Tolerance tolerance_of(const Layout& layout, const NodePredicate& remains) {
  const std::vector<Stripe> stripes = ParitySets(layout).stripes();
  if (stripes.empty()) return {};
  Tolerance tolerance{.machines = SIZE_MAX, .neighbours = SIZE_MAX};
  std::set<std::size_t> all_machines;
  for (const Stripe& stripe : stripes) {
    std::vector<std::size_t> machines;
    std::map<std::size_t, std::size_t> nodes_in_rack;
    for (const NodeId node : stripe.nodes) {
      if (!remains(node)) continue;
      machines.push_back(layout.machines.of(node));
      if (const auto rack = layout.racks.of(node)) ++nodes_in_rack[*rack];
    }
    std::ranges::sort(machines);
    all_machines.insert(machines.begin(), machines.end());
    const std::size_t lost = stripe.nodes.size() - machines.size();
    const std::size_t slack = stripe.parity_count - std::min(stripe.parity_count, lost);

    tolerance.machines = std::min(tolerance.machines, machines_within(machines, slack));
    for (std::size_t index = slack; index < machines.size(); ++index) {
      tolerance.neighbours =
          std::min(tolerance.neighbours, machines[index] - machines[index - slack]);
    }
    for (const auto& [rack, count] : nodes_in_rack) {
      if (count > slack) tolerance.exposed_racks.insert(rack);
    }
  }
  tolerance.neighbours = std::min(tolerance.neighbours, all_machines.size() / 2);
  return tolerance;
}

}  // namespace tocsin::checkpoints
