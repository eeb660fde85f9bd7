#include "protocol/checkpoints/progress.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::checkpoints {
namespace {

template <typename Item>
void concatenate(std::vector<Item>& items, const std::vector<Item>& more) {
  items.insert(items.end(), more.begin(), more.end());
}

}  // namespace

void FoundFlush::add(const FoundFlush& other) {
  is_committed |= other.is_committed;
  is_salvaged |= other.is_salvaged;
  if (seats != other.seats) seats = unite(std::move(seats), other.seats);
  parts_written = std::max(parts_written, other.parts_written);
  uncounted = unite(std::move(uncounted), other.uncounted);
}

void FlushProgress::add(const FlushProgress& other) {
  concatenate(slow_disks, other.slow_disks);
  if (flush != other.flush) {
    stage = FlushStage::begun;
    return;
  }
  stage = std::min(stage, other.stage);
  concatenate(written, other.written);
  if (failure.empty()) failure = other.failure;
  concatenate(failed, other.failed);
  is_hopeless |= other.is_hopeless;
  is_shared &= other.is_shared;
  for (const FoundFlush& found : other.superseded) add_superseded(found);
}

void FlushProgress::add_superseded(const FoundFlush& found) {
  const auto known = std::ranges::find(superseded, found.flush, &FoundFlush::flush);
  if (known == superseded.end()) {
    superseded.push_back(found);
  } else {
    known->add(found);
  }
}

const FoundFlush* FlushProgress::find_minority() const {
  const auto found = std::ranges::find_if_not(superseded, &FoundFlush::suffices_to_supersede);
  return found == superseded.end() ? nullptr : &*found;
}

void FlushProgress::fail(NodeId node, std::string reason) {
  failure = std::move(reason);
  failed = {node};
  stage = FlushStage::recorded;
  written.clear();
  superseded = {};
}

void FlushProgress::exempt(const SlowDisk& disk) {
  slow_disks = {disk};
  stage = FlushStage::recorded;
  written.clear();
  superseded = {};
}

void Progress::add(const Progress& other) {
  node_count += other.node_count;
  concatenate(held, other.held);
  encoded = std::min(encoded, other.encoded);
  committed = std::min(committed, other.committed);
  rollback = std::min(rollback, other.rollback);
  written = std::min(written, other.written);
  failed_adoption = std::max(failed_adoption, other.failed_adoption);
  flush.add(other.flush);
  source_check = std::min(source_check, other.source_check);
  concatenate(disks, other.disks);
  loaded_layout = std::max(loaded_layout, other.loaded_layout);
  work += other.work;
  is_closed &= other.is_closed;
  concatenate(rooms, other.rooms);
  concatenate(locations, other.locations);
  concatenate(leavers, other.leavers);
  std::ranges::sort(leavers);
  concatenate(bequests, other.bequests);
  wave_size = std::max(wave_size, other.wave_size);
}

ShardRanges Progress::shards_held(const Version& version) const {
  ShardRanges shards;
  for (const Holding& holding : held) {
    if (holding.version == version) concatenate(shards, holding.shards);
  }
  return unite(std::move(shards), {});
}

bool Report::is_valid() const {
  const auto is_valid_holding = [](const Holding& holding) {
    return holding.version.shard_count <= shard_count_max &&
           is_within(holding.shards, holding.version.shard_count);
  };
  const auto is_valid_flush = [](const FoundFlush& found) {
    return is_within(found.seats, UINT16_MAX) && is_within(found.uncounted, UINT16_MAX);
  };
  const auto is_valid_disk = [&](const DiskReport& disk) {
    return std::ranges::all_of(disk.flushes, is_valid_flush);
  };
  const auto is_valid_bequest = [](const Bequest& bequest) {
    return is_within({bequest.shards}, shard_count_max);
  };
  return watermarks.is_valid() && std::ranges::all_of(progress.bequests, is_valid_bequest) &&
         std::ranges::all_of(progress.flush.superseded, is_valid_flush) &&
         progress.loaded_layout.layout.is_valid() &&
         std::ranges::all_of(progress.held, is_valid_holding) &&
         std::ranges::all_of(progress.disks, is_valid_disk);
}

}  // namespace tocsin::checkpoints
