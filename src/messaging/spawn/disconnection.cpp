#include "messaging/spawn/disconnection.hpp"

#include <algorithm>

#include "messaging/groups/plain_collectives.hpp"

namespace tocsin::messaging {
namespace {

// What a member still has to do with the others. The greatest prevails.
enum Ties : std::int64_t { none, other_communicators, operations };

bool shares_more_with_remote_group(const Communicator& comm) {
  const auto is_remote = [&](ProcessId member) {
    return comm.remote_group()->rank_of(member).has_value();
  };
  return std::ranges::any_of(comm.engine().contexts(), [&](const auto& entry) {
    const Context& other = *entry.second;
    return &other != &comm && !other.revoked() && std::ranges::any_of(other.members(), is_remote);
  });
}

bool is_connected(Engine& engine) {
  const Connections& connections = engine.connections();
  const auto has_live = [&](const std::set<ProcessId>& processes) {
    return std::ranges::any_of(processes, [&](ProcessId each) { return !engine.is_dead(each); });
  };
  return has_live(connections.lasting()) ||
         std::ranges::any_of(engine.contexts(), [&](const auto& entry) {
           return has_live(connections.with(*entry.second));
         });
}

}  // namespace

// A failure is ignored: a death or a revoke has ended the pending communication.
void disconnect(Communicator& comm, bool is_busy) {
  std::int64_t ties = is_busy ? operations
                      : !comm.is_inter() || shares_more_with_remote_group(comm)
                          ? other_communicators
                          : none;
  if (!maximum_among_all(comm, ties).ok() || ties == operations) return;
  comm.mark_disconnected();
  if (ties == none) comm.engine().connections().forget(comm.peers());
}

bool agree_to_depart(Communicator& world) {
  Engine& engine = world.engine();
  if (!engine.connections().are_tracked()) return false;
  engine.check_for_faults();
  std::int64_t must_stay = is_connected(engine) ? 1 : 0;
  if (maximum_among_all(world, must_stay).ok()) return must_stay == 0;
  return std::ranges::any_of(world.members(),
                             [&](ProcessId sibling) { return engine.has_departed(sibling); });
}

}  // namespace tocsin::messaging
