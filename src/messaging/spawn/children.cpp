#include "messaging/spawn/children.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "messaging/groups/keys.hpp"
#include "messaging/groups/plain_collectives.hpp"
#include "messaging/spawn/newcomers.hpp"

namespace tocsin::messaging {
namespace {

// How many living processes each living node has, of those that we know of.
std::map<NodeId, int> loads(const Communicator& parents) {
  Engine& engine = parents.engine();
  std::map<NodeId, int> loads;
  const std::vector<bool> live = nodes_not_evicted(engine);
  for (std::size_t index = 0; index < live.size(); ++index) {
    if (live[index]) loads[node_at(index)] = 0;
  }
  std::set<ProcessId> known(parents.members().begin(), parents.members().end());
  for (const ProcessId process : engine.attachment().first_processes()) known.insert(process);
  for (const ProcessId process : known) {
    if (loads.contains(process.node) && !engine.is_dead(process)) ++loads[process.node];
  }
  return loads;
}

// Each goes where there are fewest, so a replacement takes the place of the dead.
std::vector<ProcessId> start(const Communicator& parents, const Brood& brood,
                             Newcomers& newcomers) {
  std::vector<ProcessId> children;
  for (auto usable = loads(parents); std::ssize(children) < brood.size && !usable.empty();) {
    std::vector<board::Spawn> orders(brood.size - children.size(), {.arguments = brood.arguments});
    for (board::Spawn& order : orders) {
      auto& [node, load] =
          *std::ranges::min_element(usable, {}, [](auto& each) { return each.second; });
      order.node = node;
      ++load;
    }
    const auto started = newcomers.start(orders);
    for (std::size_t index = 0; index < orders.size(); ++index) {
      if (started[index]) {
        children.push_back(*started[index]);
      } else {
        usable.erase(orders[index].node);
      }
    }
  }
  std::ranges::sort(children);
  return children;
}

std::optional<Greeting> prepare(Communicator& parents, const Brood& brood, Newcomers& newcomers) {
  std::vector<ProcessId> children = start(parents, brood, newcomers);
  if (std::ssize(children) < brood.size) return std::nullopt;

  std::vector<ProcessId> family = parents.members();
  family.insert(family.end(), children.begin(), children.end());
  const auto key = borrow_key(parents.engine(), Group(std::move(family)));
  const auto world_key = borrow_key(parents.engine(), Group(children));
  if (!key || !world_key) return std::nullopt;
  return Greeting{.key = *key,
                  .members = std::move(children),
                  .parents = parents.members(),
                  .world_key = world_key};
}

}  // namespace

Status spawn_children(Communicator& parents, int root, const std::optional<Brood>& brood,
                      CommunicatorRef& result) {
  Engine& engine = parents.engine();
  const std::uint64_t ticket = engine.begin_creation();
  Status status = synchronize(parents);

  Newcomers newcomers(engine);
  std::optional<Greeting> greeting;
  if (status.ok()) {
    if (parents.rank() == root && brood) greeting = prepare(parents, *brood, newcomers);
    Bytes bytes = wire::encode(greeting);
    status = broadcast_any_length(parents, root, bytes);
    if (status.ok()) greeting = wire::decode<std::optional<Greeting>>(bytes).value();
  }

  CommunicatorRef family;
  if (greeting) {
    family = std::make_shared<Communicator>(engine, greeting->key, parents.group(),
                                            make_group(greeting->members));
  }
  engine.end_creation(ticket, family ? std::optional(family->key()) : std::nullopt);
  if (status.ok()) status = synchronize(parents);

  if (family && status.ok()) {
    newcomers.welcome(*greeting);
    parents.adopt(*family);
    result = std::move(family);
  } else {
    if (family) family->revoke();
    newcomers.dismiss();
  }
  return status;
}

}  // namespace tocsin::messaging
