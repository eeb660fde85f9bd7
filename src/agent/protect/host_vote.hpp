#pragma once

#include <vector>

#include "agent/context.hpp"

namespace tocsin::agent {

[[nodiscard]] inline std::vector<NodeId> first_seats(std::size_t count) {
  std::vector<NodeId> seats(count);
  for (std::size_t index = 0; index < count; ++index) seats[index] = node_at(index);
  return seats;
}

// The hosts that have ranks, which compare their notes on the files at a resume. The first epoch of
// this id is the ranks' `mailbox_group`, which has no agreements.
[[nodiscard]] constexpr ContextId conference_group(Generation generation) {
  return {5, generation + 2U};
}
[[nodiscard]] constexpr bool is_conference_group(ContextId group) {
  return group.id == conference_group(0).id;
}

// Casts this host's vote in that, a `checkpoint_group` or a `departures_group`. Each of `hosts`
// must pass the same list for the same key, whatever it knows of later admissions.
inline void vote_as_host(const AgentContext& context, std::span<const NodeId> hosts,
                         const AgreementKey& key, const Vote& vote) {
  constexpr std::uint32_t serial = 0xfffffffe;  // No real process has it.
  std::vector<ProcessId> voters;
  for (const NodeId host : hosts) voters.push_back({host, 0, serial});
  context.node.agree({context.settings.self, 0, serial}, key, voters, vote);
}

}  // namespace tocsin::agent
