// Keeps nodes from being evicted while the job needs them for a checkpoint. An eviction cannot be
// undone, so it must wait if the checkpoint is out of reach without those nodes, and may be within
// reach with them. A checkpoint is within reach if the nodes that have promised in this ballot can
// rebuild all of its shards, from their memory or from the parts that they see on disk.
//
//   The node                          is kept for                   until
//   is still heard, or has a bad path the newest checkpoint         the outage timeout
//   is silent or frozen               any that the job can go on    the outage timeout
//                                     from
//   was silent, and its agent is now  the same, but only its disk   the same, or until its host
//   known to be dead                  counts                        joins again
//   has left, or has just crashed     nothing
//
// A checkpoint that is beyond repair even with the absent nodes protects nobody.
#pragma once

#include <set>
#include <vector>

#include "base/ids.hpp"
#include "protocol/membership/view_log.hpp"
#include "protocol/paths/path_graph.hpp"

namespace tocsin::protocol {

// Whether evicting `node`, along with `also_evicted`, might lose the last copy of a shard of the
// newest committed checkpoint, or of a newer one among `possible`. A member that has not reported
// is assumed to provide no copy.
[[nodiscard]] bool might_lose_checkpoint(const HealthReports& reports,
                                         const std::vector<NodeId>& members,
                                         std::set<NodeId> also_evicted, NodeId node,
                                         const checkpoints::PossibleCommits& possible = {});

// The members from which less can be hoped than all that they held.
struct Losses {
  std::set<NodeId> with_disks;  // These are out of the job, whether or not they have reported.
  std::set<NodeId> of_memory;   // Their hosts may yet join again, with their disks.
};

// Whether the job has no checkpoint to go on from, and would have one if its absent members
// returned.
[[nodiscard]] bool needs_absent_nodes(const HealthReports& reports, const ViewLog& log,
                                      const Losses& losses);

}  // namespace tocsin::protocol
