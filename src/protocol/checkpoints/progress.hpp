// What a node reports to its parent: its own progress, added to that of its subtree.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::checkpoints {

// The shards of one version that one node holds.
struct Holding {
  Version version;
  NodeId node{};
  ShardRanges shards;
  std::uint64_t bytes = 0;
  std::string refusal;  // If set, why the node can take no more of this version.

  friend bool operator==(const Holding&, const Holding&) = default;
  static auto fields(auto& self) {
    return std::tie(self.version, self.node, self.shards, self.bytes, self.refusal);
  }
};

enum class FlushStage : std::uint8_t { begun, written, recorded };

// A node passes the flush that the job has resumed from if it sees all the parts, and every byte of
// those that it loaded is right. If all nodes do, that flush is confirmed in place of a new one.
enum class SourceCheck : std::uint8_t { failed, pending, passed };

struct SlowDisk {
  NodeId node{};
  bool is_stalled = false;

  friend bool operator==(const SlowDisk&, const SlowDisk&) = default;
  static auto fields(auto& self) { return std::tie(self.node, self.is_stalled); }
};

struct FoundFlush {
  Flush flush;
  bool is_committed = false;
  ShardRanges seats;                // The indices of the nodes whose files are there.
  std::uint32_t parts_written = 0;  // On all disks, by the commit record. 0 if it does not say.
  // Nodes without a majority wrote it as they exited, so it has no commit record, and may not be
  // whole. Its version had been confirmed in memory (journal/salvage.md).
  bool is_salvaged = false;
  ShardRanges uncounted;  // As in PartCount.

  // Adds what another disk holds of the same flush.
  void add(const FoundFlush& other);

  [[nodiscard]] std::uint64_t counted_parts() const { return count_of(subtract(seats, uncounted)); }
  // A flush is resumed only from more than half of its parts, and the next is confirmed only on
  // disks that hold at least half. So a job that could resume a flush has a disk that knows of the
  // next. Of four disks, for example, any three include one of any two
  // (journal/disk-majorities.md).
  [[nodiscard]] bool suffices_to_resume() const {
    return parts_written == 0 || 2 * counted_parts() > parts_written;
  }
  [[nodiscard]] bool suffices_to_supersede() const { return 2 * counted_parts() >= parts_written; }

  friend bool operator==(const FoundFlush&, const FoundFlush&) = default;
  static auto fields(auto& self) {
    return std::tie(self.flush, self.is_committed, self.seats, self.parts_written, self.is_salvaged,
                    self.uncounted);
  }
};

struct FlushProgress {
  Flush flush;
  FlushStage stage = FlushStage::begun;  // The minimum over the nodes.
  std::vector<NodeId> written;           // The nodes whose files are synced.
  std::string failure;                   // The first error of any of the nodes in this flush.
  // These nodes count for neither `stage` nor `written`.
  std::vector<SlowDisk> slow_disks;
  std::vector<NodeId> failed;
  bool is_hopeless = false;  // A disk that most nodes share is full.
  bool is_shared = false;    // Each node has seen all the parts, when it added the commit record.
  // What the disks of the `written` nodes hold of the flushes that this one must supersede.
  std::vector<FoundFlush> superseded;

  // One of those of which these disks hold under half, or null.
  [[nodiscard]] const FoundFlush* find_minority() const;
  void add(const FlushProgress& other);
  void add_superseded(const FoundFlush& found);
  // Marks one node's own progress as that of a slow disk, which the flush need not wait for.
  void exempt(const SlowDisk& disk);
  // The same for a disk that has failed.
  void fail(NodeId node, std::string reason);

  friend bool operator==(const FlushProgress&, const FlushProgress&) = default;
  static auto fields(auto& self) {
    return std::tie(self.flush, self.stage, self.written, self.failure, self.slow_disks,
                    self.failed, self.is_hopeless, self.is_shared, self.superseded);
  }
};

// One node's part in a search of the disks.
struct DiskReport {
  NodeId node{};
  Stamp listed = 0;  // The search for which it has listed its folder, or failed to.
  std::vector<FoundFlush> flushes;
  std::vector<Branch> branches;
  DecisionId loaded;          // The newest order that it has carried out.
  std::vector<NodeId> seats;  // Those of that order whose index it could read.
  std::string failure;        // Why it could not list or load, or has given up on a stall.
  bool is_stalled = false;
  std::uint32_t history_accepted = 0;  // Revisions of the history.
  std::uint32_t history_recorded = 0;
  std::string record_failure;  // Why that revision is not on its disk after all.

  friend bool operator==(const DiskReport&, const DiskReport&) = default;
  static auto fields(auto& self) {
    return std::tie(self.node, self.listed, self.flushes, self.branches, self.loaded, self.seats,
                    self.failure, self.is_stalled, self.history_accepted, self.history_recorded,
                    self.record_failure);
  }
};

// The layout that a node has found in the files that it was ordered to read.
struct FoundLayout {
  DecisionId order;  // First, so that a node which is still at an earlier order does not count.
  Layout layout;

  friend auto operator<=>(const FoundLayout&, const FoundLayout&) = default;
  static auto fields(auto& self) { return std::tie(self.order, self.layout); }
};

// The bytes that remain to be moved, for showing progress.
struct Work {
  std::uint64_t to_encode = 0;
  std::uint64_t to_write = 0;
  std::uint64_t to_restore = 0;  // From other nodes or from disk.

  Work& operator+=(const Work& other) {
    return *this = {to_encode + other.to_encode, to_write + other.to_write,
                    to_restore + other.to_restore};
  }
  friend bool operator==(const Work&, const Work&) = default;
  static auto fields(auto& self) {
    return std::tie(self.to_encode, self.to_write, self.to_restore);
  }
};

// All the memory that a node could give to checkpoints.
struct Room {
  NodeId node{};
  std::uint64_t bytes = 0;

  friend bool operator==(const Room&, const Room&) = default;
  static auto fields(auto& self) { return std::tie(self.node, self.bytes); }
};

struct Progress {
  std::uint32_t node_count = 1;
  std::vector<Holding> held;
  DecisionId encoded;          // The newest layout whose parity is complete; the minimum.
  DecisionId committed;        // The minimum over the nodes.
  Stamp rollback = 0;          // The minimum over the nodes.
  Flush written;               // The minimum over the nodes.
  DecisionId failed_adoption;  // One whose heir could not rebuild a shard; the maximum.
  FlushProgress flush;
  SourceCheck source_check = SourceCheck::failed;  // The minimum over the nodes.
  std::vector<DiskReport> disks;  // Only during a search, or until its branch is recorded.
  FoundLayout loaded_layout;      // The maximum.
  Work work;
  std::vector<Room> rooms;  // Only of nodes that have little to spare, in memory and on disk.
  std::vector<Location> locations;
  bool is_closed = false;  // Every node's processes have ended, and `held` has all their shards.
  Leavers leavers;
  std::vector<Bequest> bequests;
  std::uint32_t wave_size = 0;  // How many nodes mean to leave together; the maximum.

  void add(const Progress& other);
  [[nodiscard]] ShardRanges shards_held(const Version& version) const;

  friend bool operator==(const Progress&, const Progress&) = default;
  static auto fields(auto& self) {
    return std::tie(self.node_count, self.held, self.encoded, self.committed, self.rollback,
                    self.written, self.failed_adoption, self.flush, self.source_check, self.disks,
                    self.loaded_layout, self.work, self.rooms, self.locations, self.is_closed,
                    self.leavers, self.bequests, self.wave_size);
  }
};

struct Report {
  std::uint32_t view = 0;
  Watermarks watermarks;
  Progress progress;

  // For one that came from another node.
  [[nodiscard]] bool is_valid() const;

  friend bool operator==(const Report&, const Report&) = default;
  static auto fields(auto& self) { return std::tie(self.view, self.watermarks, self.progress); }
};

}  // namespace tocsin::checkpoints
