// Lets the ranks of a full node run on while a checkpoint's parity crosses the wire.
//
// Two versions do not fit there, so the ranks would have to hold the new one (lent_shards.hpp).
// Instead the old one is copied to a disk between checkpoints, and gives its memory to the new one
// at the last moment. Only a fault before that is confirmed reads the disk.
//
// The commit protocol sees none of this. A buffer keeps its address, its checksums and its parity,
// and the copy is a file of this node alone, which is lost with it. See journal/write-behind.md.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "protocol/checkpoints/shard_plan.hpp"
#include "store/context.hpp"
#include "store/memory/errands.hpp"

namespace tocsin::store {

class WriteBehind {
 public:
  explicit WriteBehind(const ServerContext& context) : context_(context) {}

  void on_planned(const ShardPlan& plan);  // For a plan that is final.
  // Call it after any change. Begins to copy once the planned version is confirmed, and in memory.
  // `hold` is how long the last loan has held the ranks for its parity.
  void advance(Duration hold);
  // As NodeRoom::written_behind.
  [[nodiscard]] std::uint64_t bytes_written() const;

 private:
  [[nodiscard]] std::vector<const Shard*> changing_shards() const;
  void report_when_done();

  const ServerContext& context_;
  std::array<Errands, 4> writers_;  // One stream does not fill a node's share of a file server.
  // Counts the plans. A copy that was begun before the last is too late.
  std::shared_ptr<std::atomic<std::uint64_t>> round_ =
      std::make_shared<std::atomic<std::uint64_t>>();
  Timer report_{context_.loop, [this] { report_when_done(); }};
  Version old_;  // The confirmed version at the last plan.
  std::uint64_t wanted_ = 0;
  bool has_begun_ = false;
  std::uint32_t late_count_ = 0;  // In a row.
  std::uint32_t plans_to_skip_ = 0;
};

}  // namespace tocsin::store
