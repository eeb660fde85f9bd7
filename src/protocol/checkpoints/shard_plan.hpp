// Decides where one node keeps each of its shards of a protected job's next checkpoint.
//
//   If the node's memory holds          The new shards are       The ranks pause for
//   the old version and the new         written beside the old   a copy
//   one version, and both parities      lent, then copied        the parity, and a copy
//   less                                the same, but some overflow: to the node's own disk, with
//                                       parity, or else to the shared folder, without
//
// What of the old version has been written behind, to a disk, need not stay in memory. If the new
// version then fits, it is written beside the old after all.
//
// If the folder has proved far quicker than a loan, all goes there in place of one.
//
// The shards that stay on a node are its column, and every node holds parity for the longest column
// of its group. So each node says how long a column it has room for, and all keep to the least.
//
// For example, 20 nodes each have room for 600 MiB, and save 420 MiB of images and 110 of still
// segments. A column needs 1.24 times its length, so it may have 482 MiB. Half of the still
// segments go to the folder, where later versions find them, and the rest is lent.
// See journal/shard-plan.md.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/checkpoints/machines.hpp"

namespace tocsin::checkpoints {

struct PlannedShard {
  // The last two are still segments that the old version has too.
  enum class Kind : std::uint8_t { changing, new_still, kept_on_node, kept_in_folder };

  std::uint64_t size = 0;
  Kind kind = Kind::changing;
  std::uint32_t number = 0;  // Of one that is kept.
};

struct NextVersion {
  std::vector<PlannedShard> shards;    // This node's.
  std::uint64_t carried_bytes = 0;     // Of other shards. They go to the folder if room is short.
  std::uint64_t others_bytes_max = 0;  // The most that any other node saves.
  std::uint64_t column_max = UINT64_MAX;  // The least `ShardPlan::column_max` of all nodes.
};

struct NodeRoom {
  // What the store may hold in all. `last_resort` counts both, and leaves less for others.
  std::uint64_t memory = 0;
  std::uint64_t disk = 0;
  std::uint64_t last_resort = 0;
  // What the old version takes of that.
  std::uint64_t old_column = 0;
  std::uint64_t old_parity = 0;
  std::uint64_t written_behind = 0;  // The part of `old_column` that has a copy on a disk.
  std::size_t node_count = 1;
  Machines machines;
  bool can_lend = true;
  bool has_folder = false;  // All nodes share it.
  // In bytes a second, or 0 if unknown: the quickest loan of several, and the last flush.
  double loan_rate = 0;
  double folder_rate = 0;
};

enum class Place : std::uint8_t { beside_old, lent, folder };

struct ShardPlan {
  std::vector<Place> places;  // In the order of the shards.
  bool fits = true;
  bool is_roomy = false;  // Memory holds both versions whole.
  bool lends = false;
  bool gives_up_old = false;  // It would lend, but takes the memory of what is written behind.
  // So much of this version must be written behind, if the next is not to be lent.
  std::uint64_t to_write_behind = 0;
  std::uint64_t column = 0;
  std::uint64_t in_folder = 0;
  std::uint64_t needed = 0;               // At the peak, in memory and on the node's disk.
  std::uint64_t growth_max = 0;           // By how much the column may exceed what was planned.
  std::uint64_t column_max = UINT64_MAX;  // For other nodes. Without a folder they cannot heed it.
};

[[nodiscard]] ShardPlan plan_shards(const NextVersion& next, const NodeRoom& room);

}  // namespace tocsin::checkpoints
