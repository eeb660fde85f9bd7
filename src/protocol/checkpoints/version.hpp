// The identifiers of checkpoints. A checkpoint has one shard for each process that saved it.
#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

#include "base/ids.hpp"

namespace tocsin::checkpoints {

// Orders checkpoints, across recoveries and across jobs; 0 comes before all. The program's own
// numbers cannot, because it saves the same step again after a rollback. Each restore starts the
// stamps above all that it found and above the time of day, so none is used twice.
using Stamp = std::uint64_t;

inline constexpr std::uint32_t shard_count_max = 1 << 24;

struct Version {
  Stamp stamp = 0;
  std::int64_t label = -1;  // The program's number for it.
  std::uint32_t shard_count = 0;
  JobId job{};  // That saved it. Jobs that share no disk could give the same stamp.

  explicit operator bool() const { return stamp != 0; }
  friend auto operator<=>(const Version&, const Version&) = default;
  static auto fields(auto& self) {
    return std::tie(self.stamp, self.label, self.shard_count, self.job);
  }
};

struct ShardKey {
  Version version;
  std::uint32_t number = 0;

  friend auto operator<=>(const ShardKey&, const ShardKey&) = default;
  static auto fields(auto& self) { return std::tie(self.version, self.number); }
};

// Names one decision of the root about a version. Later decisions compare higher, whichever node
// was the root, and whichever version they concern.
struct DecisionId {
  std::uint32_t view = 0;
  Stamp stamp = 0;  // By the time of day, so that it differs from those of earlier jobs on disk.
  Version version;

  explicit operator bool() const { return stamp != 0; }
  friend auto operator<=>(const DecisionId&, const DecisionId&) = default;
  static auto fields(auto& self) { return std::tie(self.view, self.stamp, self.version); }
};

// One attempt to write a version to disk. Each has a folder of its own, so no file is ever written
// twice, and a node that is writing an older flush, fenced or not, cannot interfere.
struct Flush {
  Version version;
  Stamp begun = 0;

  explicit operator bool() const { return begun != 0; }
  friend auto operator<=>(const Flush&, const Flush&) = default;
  static auto fields(auto& self) { return std::tie(self.version, self.begun); }
};

// Where nodes that have lost their majority write their seats of a layout. They cannot agree on a
// name any more, so each derives the same.
[[nodiscard]] inline Flush salvage_of(const DecisionId& layout) {
  return {layout.version, layout.stamp};
}

// A run that begins afresh leaves a flush of no version, with an empty part for each node. Until
// the first real flush replaces it, that shows whether a later job has all of the run's disks.
[[nodiscard]] inline Flush start_of_run(Stamp first) { return {{}, first}; }

}  // namespace tocsin::checkpoints
