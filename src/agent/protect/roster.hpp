#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "base/wire.hpp"
#include "protocol/recovery/placement.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::agent {

// How one host left its files.
struct HostFiles {
  JobId job{};
  std::vector<NodeId> logical_nodes;  // Those that it ran.
  Bytes states;                       // See snapshot/files/recording/output_states.hpp.
  Bytes manifest;                     // See snapshot/files/recording/outputs.hpp.
  std::vector<snapshot::files::BareEntry> bare_entries;
  std::vector<snapshot::files::NamelessFile> nameless;
  // Only of a host that is about to leave.
  std::optional<std::vector<snapshot::files::HeldPath>> held_paths;

  static auto fields(auto& self) {
    return std::tie(self.job, self.logical_nodes, self.states, self.manifest, self.bare_entries,
                    self.nameless, self.held_paths);
  }
};

// Says which processes a checkpoint holds, and is itself one of its shards. The world's ranks come
// first, each under its own number, then the roster, and then the processes that were spawned.
struct Roster {
  std::uint32_t rank_count = 0;
  std::vector<ProcessId> spawned;  // Logical ids, sorted.
  std::vector<HostFiles> outputs;  // Of the hosts that ran any logical node.
  // Of each logical node that has had one, the last id that a spawned process got. The images may
  // remember a process that is long gone, and hold context ids that were made from its id.
  std::vector<ProcessId> last_spawned;
  // In the job's first run. So many logical nodes in a row share the offset of an inherited file.
  std::uint32_t nodes_per_mpiexec = 1;

  [[nodiscard]] std::uint32_t own_shard() const { return rank_count; }
  [[nodiscard]] std::uint32_t shard_count() const {
    return own_shard() + 1 + static_cast<std::uint32_t>(spawned.size());
  }
  // `process` is a physical id.
  [[nodiscard]] std::uint32_t shard_of(ProcessId process,
                                       const protocol::Placement& placement) const {
    if (const auto rank = placement.rank_of(process)) return *rank;
    const auto found = std::ranges::lower_bound(spawned, placement.logical(process));
    return own_shard() + 1 + static_cast<std::uint32_t>(found - spawned.begin());
  }

  static auto fields(auto& self) {
    return std::tie(self.rank_count, self.spawned, self.outputs, self.last_spawned,
                    self.nodes_per_mpiexec);
  }
};

// "rank 3", for a message. `process` is a physical id.
[[nodiscard]] inline std::string name_process(ProcessId process,
                                              const protocol::Placement& placement) {
  const auto rank = placement.rank_of(process);
  return rank ? "rank " + std::to_string(*rank) : "a spawned process";
}

}  // namespace tocsin::agent
