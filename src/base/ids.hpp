// Identifiers within a job. No value is ever issued twice, so a late message cannot be mistaken for
// one about something newer.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <tuple>

namespace tocsin {

// Drawn at random when a job forms, so that two jobs with one key file ignore each other.
enum class JobId : std::uint64_t {};

// Identifies a host, that is, one agent, from its start until it leaves the job for good. The hosts
// that form the job, its founders, are numbered as in its host list. A machine that joins later
// gets the next number that was never used, which is called its seat. A logical node, which is a
// block of ranks that move together, has the number of the host that it began on
// (protocol/recovery/placement.hpp).
enum class NodeId : std::uint16_t {};

[[nodiscard]] constexpr std::size_t index_of(NodeId node) { return static_cast<std::size_t>(node); }
[[nodiscard]] constexpr NodeId node_at(std::size_t index) { return static_cast<NodeId>(index); }

// How many nodes can join one run of a job: one a minute for almost three days.
inline constexpr std::size_t admissions_max = 4096;

// Each restart or rollback of the whole job begins the next generation, with new processes, a new
// board and new links. So nothing that an older generation sent can reach them.
using Generation = std::uint16_t;

// Identifies one process. A replacement takes the rank of a dead process, but gets a new ProcessId.
// Only the ranks of a protected job see ids that outlast a process: its logical ids.
struct ProcessId {
  NodeId node{};
  Generation attempt = 0;
  std::uint32_t serial = 0;  // Among the processes that the node has started in that generation.

  friend auto operator<=>(const ProcessId&, const ProcessId&) = default;
  static auto fields(auto& self) { return std::tie(self.node, self.attempt, self.serial); }
};

// Identifies one communicator's group across the job. Each `id` is owned by one node, which reuses
// it, with the next epoch, only after every member has freed it (see ContextIdAllocator). So the
// highest revoked epoch of each id is all that must be remembered about revokes.
struct ContextId {
  std::uint32_t id = 0;
  std::uint32_t epoch = 0;  // Counts from 1.

  friend auto operator<=>(const ContextId&, const ContextId&) = default;
  static auto fields(auto& self) { return std::tie(self.id, self.epoch); }
};

// Ids below this are reserved. See context_id_ranges.hpp for the rest.
inline constexpr std::uint32_t first_dynamic_context_id = 8;

// MPI_COMM_WORLD: the ranks that an attempt starts with.
[[nodiscard]] constexpr ContextId world_group(std::uint16_t attempt) { return {0, attempt + 1U}; }
// The agents themselves, which agree on each recovery and on the job's end.
inline constexpr ContextId agents_group{1, 1};
// MPI_COMM_SELF. The id is never used outside its process, so all processes can have the same.
inline constexpr ContextId self_group{2, 1};
// A spawned process and its parent, until they share a real group.
inline constexpr ContextId parent_group{3, 1};
// The MPI_COMM_WORLD of a replacement process, which is its only member.
inline constexpr ContextId replacement_world_group{4, 1};
// The agents of a protected job, which agree on whose turn it is to leave.
[[nodiscard]] constexpr ContextId departures_group(std::size_t newcomer_count) {
  return {6, static_cast<std::uint32_t>(newcomer_count + 1)};
}
// The agents of a protected job, which agree on when a checkpoint begins and ends.
[[nodiscard]] constexpr ContextId checkpoint_group(Generation generation) {
  return {7, generation + 1U};
}
[[nodiscard]] constexpr bool is_checkpoint_group(ContextId group) {
  return group.id == checkpoint_group(0).id;
}

// These ids mean a different group in each process, so agents and the board must not track them.
[[nodiscard]] constexpr bool is_private(ContextId group) {
  return group == self_group || group == parent_group || group == replacement_world_group;
}

}  // namespace tocsin

template <>
struct std::hash<tocsin::ProcessId> {
  std::size_t operator()(tocsin::ProcessId process) const noexcept {
    return index_of(process.node) << 48 | std::size_t{process.attempt} << 32 | process.serial;
  }
};

template <>
struct std::hash<tocsin::ContextId> {
  std::size_t operator()(tocsin::ContextId group) const noexcept {
    return std::size_t{group.id} << 32 | group.epoch;
  }
};
