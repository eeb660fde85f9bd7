#include "agent/machines.hpp"

namespace tocsin::agent {

protocol::SharedMachines shared_machines(const AgentSettings& settings) {
  protocol::SharedMachines machines;
  const std::size_t each = settings.nodes_per_mpiexec;
  if (each == 1 || each == settings.nodes.size()) return machines;
  // The nodes of a machine that has joined need not have consecutive seats.
  std::map<std::string, NodeId> joined;
  for (std::size_t seat = 0; seat < settings.nodes.size(); ++seat) {
    machines[node_at(seat)] =
        seat < settings.founder_count()
            ? node_at(seat / each * each)
            : joined.emplace(settings.nodes[seat].name, node_at(seat)).first->second;
  }
  return machines;
}

std::vector<NodeId> nodes_on_own_machine(const AgentSettings& settings) {
  const protocol::SharedMachines machines = shared_machines(settings);
  std::vector<NodeId> nodes;
  for (const auto& [node, machine] : machines) {
    if (machine == protocol::machine_of(settings.self, machines)) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace tocsin::agent
