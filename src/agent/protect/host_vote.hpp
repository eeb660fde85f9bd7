#pragma once

#include <vector>

#include "agent/context.hpp"

namespace tocsin::agent {

// Casts this host's vote in an agreement among all hosts, in a `checkpoint_group` or in
// `departures_group`.
inline void vote_as_host(const AgentContext& context, const AgreementKey& key, const Vote& vote) {
  constexpr std::uint32_t serial = 0xfffffffe;  // No real process has it.
  std::vector<ProcessId> voters;
  for (std::size_t index = 0; index < context.settings.nodes.size(); ++index) {
    voters.push_back({node_at(index), 0, serial});
  }
  context.node.agree({context.settings.self, 0, serial}, key, voters, vote);
}

}  // namespace tocsin::agent
