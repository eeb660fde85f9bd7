// Decides how many ranks a job has, and how many of them start on each node.
//
// A node's slots come from -ppn, or else from the host list, or else from the scheduler, and are
// otherwise one. Without -n there is a rank for each slot. With it, on hosts of 4, 4 and 2 slots:
//
//   -n 20                          8, 8, 4    More ranks than slots go in proportion to the slots.
//   -n 6                           4, 2, 0    Fewer fill the hosts in order, as other mpiexecs do,
//   -n 6, with Slurm's own counts  2, 2, 2    or are spread as srun would spread them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "agent/agent.hpp"
#include "launch/allocation.hpp"
#include "launch/hosts.hpp"

namespace tocsin::launch {

// What the flags before one program ask for.
struct RankRequest {
  std::optional<std::uint32_t> ranks;
  std::optional<std::uint32_t> ranks_per_node;
  HostFlags hosts;
};

struct LayoutRequest {
  std::vector<RankRequest> programs;
  std::optional<std::uint32_t> local_nodes;
  std::uint32_t spare_nodes = 0;
  bool has_node_index = false;
  bool is_saved_at_sigterm = false;  // The job has a --checkpoint-dir.
  bool spreads = false;  // Fewer ranks than slots do not fill the first hosts: --map-by node.
  // Whether neighbouring ranks are to be on different nodes. Empty means that they are if
  // `spreads`.
  std::optional<bool> ranks_by_node;
};

struct ListedHost {
  std::string name;
  std::string rack;  // Empty unless the list names one.
  std::string user;  // Likewise.
  std::string node;  // The scheduler's name for it. Empty unless it is in the allocation.

  static auto fields(auto& self) { return std::tie(self.name, self.rack, self.user, self.node); }
};

// The launcher works this out once, and sends it to every host.
struct Layout {
  std::vector<std::string> hosts;  // Empty means this machine alone.
  bool through_slurm = false;
  std::uint32_t spare_nodes = 0;
  std::vector<std::uint32_t> block_sizes;  // See protocol::JobShape.
  std::vector<std::uint32_t> ranks_of_program;
  std::vector<ListedHost>
      listed_hosts;  // As `hosts`, but no host that fails to start is taken out.

  static auto fields(auto& self) {
    return std::tie(self.hosts, self.through_slurm, self.spare_nodes, self.block_sizes,
                    self.ranks_of_program, self.listed_hosts);
  }
};

// Throws Error.
[[nodiscard]] Layout plan_layout(const LayoutRequest& request,
                                 const std::optional<Allocation>& allocation);

// As in "8 ranks on 2 nodes", followed by " in blocks of 3,5" if those are uneven, and by
// " with -n 2,6" if there are several programs.
[[nodiscard]] std::string describe_layout(const agent::AgentSettings& job, std::size_t node_count);

// Gives `job` the blocks of the layout that `description` begins with, if that has as many ranks.
// A run keeps the blocks of ranks that it began with, since the ranks of a block share memory. So
// they prevail over slots, which a scheduler may spread differently each time it starts the job.
void take_blocks_from(const std::string& description, agent::AgentSettings& job);

}  // namespace tocsin::launch
