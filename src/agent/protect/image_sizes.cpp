#include "agent/protect/image_sizes.hpp"

#include <algorithm>
#include <ranges>

#include "agent/children/process_table.hpp"

namespace tocsin::agent {
namespace {

constexpr std::uint64_t slack = 1 << 20;

}  // namespace

// How well the memory packs varies from one checkpoint to the next.
bool HostLoad::is_far_from(const HostLoad& told) const {
  const auto differ = [](std::uint64_t one, std::uint64_t other, std::uint64_t parts) {
    return std::max(one, other) - std::min(one, other) > std::min(one, other) / parts;
  };
  return differ(memory, told.memory, 64) || differ(stored, told.stored, 16) ||
         unmeasured != told.unmeasured || differ(column_max, told.column_max, 64);
}

ImageSizes::Memory ImageSizes::Memory::of(pid_t rank) {
  return {private_memory(rank), private_memory_below(rank)};
}

// New memory may not pack at all, and memory that has gone may have taken next to no room.
HostLoad ImageSizes::predict(ProcessId process, Memory memory, bool counts_new_workers) const {
  if (!records_.contains(process)) {
    const std::uint64_t size = (counts_new_workers ? memory.total() : memory.own) + slack;
    return {size, size, memory.own};
  }
  const Record& record = records_.at(process);
  if (record.lacks_workers && !counts_new_workers) memory.of_workers = 0;
  const std::uint64_t resident = record.tally.resident > 0 ? record.tally.resident : record.memory;
  const std::uint64_t stored = record.tally.end + record.tally.still;
  if (memory.total() >= record.memory) {
    const std::uint64_t growth = memory.total() - record.memory + slack;
    return {resident + growth, stored + growth, growth - slack};
  }
  const std::uint64_t gone = record.memory - memory.total();
  const std::uint64_t unpacked = std::max(record.tally.memory, record.memory);
  const double share = static_cast<double>(unpacked - gone) / static_cast<double>(unpacked);
  return {resident - std::min(resident, gone) + slack,
          static_cast<std::uint64_t>(static_cast<double>(stored) * share) + slack};
}

void ImageSizes::record_hosts(const std::map<NodeId, HostLoad>& loads) {
  of_fullest_host_ = 0;
  column_max_ = UINT64_MAX;
  for (const HostLoad& load : loads | std::views::values) {
    of_fullest_host_ = std::max(of_fullest_host_, load.stored - load.unmeasured);
    column_max_ = std::min(column_max_, load.column_max);
  }
}

}  // namespace tocsin::agent
