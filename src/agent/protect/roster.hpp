#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "agent/protect/fault_history.hpp"
#include "base/wire.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

// Says which processes a checkpoint holds, and is itself one of its shards. The world's ranks come
// first, each under its own number, then the roster, the ranks' still segments if any has one, the
// processes that were spawned, the logical nodes' carried files (carried_shards.hpp), and their
// notes on their files (node_notes.hpp).
struct Roster {
  static constexpr std::uint32_t current_format = 4;

  std::uint32_t rank_count = 0;
  std::vector<ProcessId> spawned;  // Logical ids, sorted.
  std::vector<NodeId> nodes;       // The logical ones, in order of rank.
  // Of each logical node that has had one, the last id that a spawned process got. The images may
  // remember a process that is long gone, and hold context ids that were made from its id.
  std::vector<ProcessId> last_spawned;
  // In the job's first run. So many logical nodes in a row share the offset of an inherited file.
  std::uint32_t nodes_per_mpiexec = 1;
  bool has_still_shards = false;  // That of a rank without a segment has one byte.
  FaultHistory::Record faults;    // Of the whole run, until this checkpoint.
  std::int64_t saved_ns = 0;      // A time of day at which all its processes had been saved.
  std::uint32_t format = current_format;

  [[nodiscard]] std::uint32_t own_shard() const { return rank_count; }
  [[nodiscard]] std::uint32_t still_shard_of(std::uint32_t rank) const {
    return own_shard() + 1 + rank;
  }
  [[nodiscard]] std::uint32_t first_spawned_shard() const {
    return still_shard_of(has_still_shards ? rank_count : 0);
  }
  [[nodiscard]] std::uint32_t shard_count() const {
    return first_spawned_shard() + static_cast<std::uint32_t>(spawned.size() + 2 * nodes.size());
  }
  [[nodiscard]] std::uint32_t notes_shard_of(NodeId node) const {
    return shard_count() - static_cast<std::uint32_t>(nodes.end() - std::ranges::find(nodes, node));
  }
  [[nodiscard]] std::uint32_t carried_shard_of(NodeId node) const {
    return notes_shard_of(node) - static_cast<std::uint32_t>(nodes.size());
  }
  // Of a version with that many shards: those with the notes of the nodes that run on `host`.
  [[nodiscard]] static std::vector<std::uint32_t> notes_shards_on(
      NodeId host, const protocol::Placement& placement, std::uint32_t shard_count) {
    std::vector<std::uint32_t> shards;
    auto shard = static_cast<std::uint32_t>(shard_count - placement.blocks().size());
    for (const protocol::Placement::Block& block : placement.blocks()) {
      if (block.host == host) shards.push_back(shard);
      ++shard;
    }
    return shards;
  }
  // `process` is a physical id.
  [[nodiscard]] std::uint32_t shard_of(ProcessId process,
                                       const protocol::Placement& placement) const {
    if (const auto rank = placement.rank_of(process)) return *rank;
    const auto found = std::ranges::lower_bound(spawned, placement.logical(process));
    return first_spawned_shard() + static_cast<std::uint32_t>(found - spawned.begin());
  }

  static auto fields(auto& self) {
    return std::tie(self.format, self.rank_count, self.spawned, self.nodes, self.last_spawned,
                    self.nodes_per_mpiexec, self.has_still_shards, self.faults, self.saved_ns);
  }
};

// "rank 3", for a message. `process` is a physical id.
[[nodiscard]] inline std::string name_process(ProcessId process,
                                              const protocol::Placement& placement) {
  const auto rank = placement.rank_of(process);
  return rank ? "rank " + std::to_string(*rank) : "a spawned process";
}

}  // namespace tocsin::agent
