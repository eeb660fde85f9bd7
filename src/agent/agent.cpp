#include "agent/agent.hpp"

#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "agent/limits.hpp"
#include "agent/node_agent.hpp"
#include "board/priority.hpp"

namespace tocsin::agent {

void AgentSettings::set_newcomers(std::span<const protocol::ViewChange> views) {
  nodes.resize(founder_count());
  newcomer_count = 0;
  for (const protocol::ViewChange& change : views) add_newcomers(change.admissions);
}

void AgentSettings::add_newcomers(std::span<const protocol::Admission> admissions) {
  for (const auto& [node, claim] : admissions)
    nodes.push_back({claim.name, SocketAddress::from_bytes(claim.address)});
  newcomer_count += admissions.size();
}

protocol::JobShape shape_of(const AgentSettings& settings) {
  return {settings.founder_count(), settings.spare_nodes, settings.rank_count,
          settings.block_sizes};
}

protocol::Settings protocol_settings(const AgentSettings& settings, NodeId self) {
  return {.job = settings.job,
          .self = self,
          .node_count = settings.founder_count(),
          // A protected job takes no ids from these ranges.
          .ranks_per_node = settings.protect ? 0 : shape_of(settings).largest_block(),
          .pause_tolerance = settings.pause_tolerance,
          .stall_timeout = settings.stall_timeout,
          .outage_timeout = settings.outage_timeout,
          .degree_limit = settings.overlay_degree};
}

NodeExit run(const AgentSettings& settings, Resources resources) {
  block_signals();
  adopt_orphans();
  // If the supervisor dies, the agent must clean up. SIGCONT lets it do so even while stopped.
  if (resources.supervisor) ::prctl(PR_SET_PDEATHSIG, SIGCONT);
  reserve_descriptors(std::min<std::size_t>(descriptor_limit(), 4096));
  board::raise_priority_or_shorten_slice();
  return NodeAgent(settings, std::move(resources)).run();
}

}  // namespace tocsin::agent
