#include "messaging/spawn/vacancies.hpp"

#include <algorithm>
#include <set>

#include "messaging/spawn/child_launcher.hpp"

namespace tocsin::messaging {
namespace {

using Counts = std::map<NodeId, int>;

Counts initial_ranks(Engine& engine) {
  Counts counts;
  for (const auto& [node, ranks] : engine.agent_client().startup_info().initial_world)
    counts[node] += static_cast<int>(ranks);
  return counts;
}

// The live ones among `processes` and the attempt's first processes.
std::set<ProcessId> living(Engine& engine, const std::vector<ProcessId>& processes) {
  std::set<ProcessId> known(processes.begin(), processes.end());
  for (const ProcessId process : engine.agent_client().first_processes()) known.insert(process);
  std::erase_if(known, [&](ProcessId process) { return engine.is_dead(process); });
  return known;
}

// If the parents are the survivors of several groups, the newest that has lost `count` prevails.
std::vector<ProcessId> lost_by(const Communicator& parents, int count) {
  Engine& engine = parents.engine();
  std::vector<ProcessId> newest;
  for (const ProcessList& group : engine.losses().groups()) {
    std::vector<ProcessId> lost = *group;
    const auto kept =
        std::erase_if(lost, [&](ProcessId each) { return parents.group()->contains(each); });
    if (kept != parents.members().size() ||
        !std::ranges::all_of(lost, [&](ProcessId each) { return engine.is_dead(each); })) {
      continue;
    }
    if (std::ssize(lost) == count) return lost;
    if (newest.empty()) newest = std::move(lost);
  }
  return newest;
}

// The homes of the deaths that the program has learned of, where a home is still short of ranks.
std::vector<NodeId> unfilled_homes(Engine& engine) {
  std::set<ProcessId> dead = engine.told_of();
  dead.insert(engine.losses().seen().begin(), engine.losses().seen().end());
  if (dead.empty()) return {};
  std::set<ProcessId> members;
  for (const auto& [id, context] : engine.contexts()) {
    if (id != mailbox_group) members.insert(context->local()->begin(), context->local()->end());
  }
  Counts missing = initial_ranks(engine);
  for (const ProcessId process : living(engine, {members.begin(), members.end()}))
    --missing[engine.homes().of(process)];

  std::vector<NodeId> homes;
  for (const ProcessId process : dead) {
    if (const NodeId home = engine.homes().of(process); missing[home]-- > 0) homes.push_back(home);
  }
  std::ranges::sort(homes);
  return homes;
}

std::vector<NodeId> vacant_homes(const Communicator& parents, int count) {
  const std::vector<ProcessId> lost = lost_by(parents, count);
  if (lost.empty() || parents.context_id() == self_group) return unfilled_homes(parents.engine());
  return parents.engine().homes().of(lost);
}

}  // namespace

std::vector<NodeId> choose_homes(const Communicator& parents, int count) {
  Engine& engine = parents.engine();
  std::vector<NodeId> homes = vacant_homes(parents, count);
  const auto replacements = std::min<std::ptrdiff_t>(std::ssize(homes), count);
  homes.resize(replacements);

  Counts counts;
  for (const NodeId home : homes) ++counts[home];
  for (const ProcessId process : living(engine, parents.members()))
    ++counts[engine.homes().of(process)];
  Counts initial = initial_ranks(engine);
  for (std::size_t index = 0; index < engine.agent_client().startup_info().node_count; ++index)
    counts[node_at(index)] = std::max(counts[node_at(index)], initial[node_at(index)]);
  while (std::ssize(homes) < count) {
    auto& [home, processes] = *std::ranges::min_element(counts, {}, &Counts::value_type::second);
    homes.push_back(home);
    ++processes;
  }
  std::sort(homes.begin() + replacements, homes.end());
  return homes;
}

// A dead process that the children do not replace may have a replacement that the root has never
// met.
Counts estimate_loads(const Communicator& parents, int count) {
  Engine& engine = parents.engine();
  Counts known;
  std::set<ProcessId> connected;
  for (const auto& [id, context] : engine.contexts()) {
    if (id != mailbox_group) connected.insert(context->members().begin(), context->members().end());
  }
  for (const ProcessId process : living(engine, {connected.begin(), connected.end()})) {
    if (!engine.has_departed(process)) ++known[process.node];
  }
  Counts presumed = initial_ranks(engine);
  for (const NodeId home : vacant_homes(parents, count)) --presumed[home];

  Counts loads;
  const std::vector<bool> live = nodes_not_evicted(engine);
  for (std::size_t index = 0; index < live.size(); ++index) {
    if (const NodeId node = node_at(index); live[index])
      loads[node] = std::max(known[node], presumed[node]);
  }
  return loads;
}

}  // namespace tocsin::messaging
