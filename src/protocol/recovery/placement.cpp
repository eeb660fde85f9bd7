#include "protocol/recovery/placement.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace tocsin::protocol {
namespace {

std::vector<NodeId> working_hosts(const JobShape& shape, const std::set<NodeId>& unavailable) {
  const std::size_t first_spare = shape.host_count - shape.spare_count;
  std::size_t spare = first_spare;
  std::vector<NodeId> hosts;
  for (std::size_t index = 0; index < first_spare; ++index) {
    std::size_t chosen = index;
    while (chosen < shape.host_count && unavailable.contains(node_at(chosen))) chosen = spare++;
    if (chosen < shape.host_count) hosts.push_back(node_at(chosen));
  }
  return hosts;
}

}  // namespace

Placement::Placement(const JobShape& shape, const std::set<NodeId>& unavailable)
    : by_host_(shape.host_count), by_node_(shape.host_count) {
  const std::vector<NodeId> hosts = working_hosts(shape, unavailable);
  TOCSIN_ASSERT(!hosts.empty());
  const auto host_count = static_cast<std::uint32_t>(hosts.size());
  std::uint32_t first = 0;
  for (std::uint32_t index = 0; first < shape.rank_count; ++index) {
    const std::uint32_t count =
        shape.rank_count / host_count + (index < shape.rank_count % host_count ? 1 : 0);
    const NodeId host = hosts[index];
    blocks_.push_back({host, host, first, count});
    by_host_[index_of(host)] = {index};
    by_node_[index_of(host)] = index;
    first += count;
  }
}

Placement Placement::without(const std::set<NodeId>& unavailable) const {
  std::set<std::pair<std::size_t, NodeId>> loads;
  for (std::size_t index = 0; index < by_host_.size(); ++index) {
    const NodeId host = node_at(index);
    if (!unavailable.contains(host)) loads.emplace(ranks_on(host).size(), host);
  }
  TOCSIN_ASSERT(!loads.empty());
  Placement moved = *this;
  for (const NodeId lost : unavailable) {
    for (const std::uint32_t block : std::exchange(moved.by_host_[index_of(lost)], {})) {
      const auto [load, host] = loads.extract(loads.begin()).value();
      loads.emplace(load + blocks_[block].count, host);
      moved.blocks_[block].host = host;
      moved.by_host_[index_of(host)].push_back(block);
    }
  }
  return moved;
}

std::vector<Placement::Block> Placement::blocks_on(NodeId host) const {
  std::vector<Block> blocks;
  for (const std::uint32_t block : by_host_[index_of(host)]) blocks.push_back(blocks_[block]);
  return blocks;
}

std::vector<std::uint32_t> Placement::ranks_on(NodeId host) const {
  std::vector<std::uint32_t> ranks;
  for (const Block& block : blocks_on(host)) {
    for (std::uint32_t index = 0; index < block.count; ++index) {
      ranks.push_back(block.first_rank + index);
    }
  }
  std::ranges::sort(ranks);
  return ranks;
}

const Placement::Block* Placement::block_of_rank(std::uint32_t rank) const {
  const auto found = std::ranges::partition_point(
      blocks_, [&](const Block& block) { return block.first_rank + block.count <= rank; });
  return found != blocks_.end() ? &*found : nullptr;
}

const Placement::Block* Placement::block_of_node(NodeId node) const {
  if (index_of(node) >= by_node_.size()) return nullptr;
  const std::optional<std::uint32_t>& block = by_node_[index_of(node)];
  return block ? &blocks_[*block] : nullptr;
}

NodeId Placement::host_of(NodeId node) const {
  const Block* block = block_of_node(node);
  return block != nullptr ? block->host : node;
}

Placement::Serials Placement::serials_of(NodeId node) const {
  const Block* block = block_of_node(node);
  if (block == nullptr) return {};
  const std::vector<std::uint32_t>& sharers = by_host_[index_of(block->host)];
  const auto position = std::ranges::find(sharers, block - blocks_.data()) - sharers.begin();
  return {static_cast<std::uint32_t>(sharers.size()), static_cast<std::uint32_t>(position)};
}

std::optional<std::uint32_t> Placement::rank_of(ProcessId process) const {
  if (!has_ranks(process.node)) return std::nullopt;
  const ProcessId id = logical(process);
  const Block& block = *block_of_node(id.node);
  return id.serial < block.count ? std::optional(block.first_rank + id.serial) : std::nullopt;
}

ProcessId Placement::logical(ProcessId process) const {
  const std::vector<std::uint32_t>& sharers = by_host_[index_of(process.node)];
  if (sharers.empty()) return {process.node, 0, process.serial};
  const auto stride = static_cast<std::uint32_t>(sharers.size());
  return {blocks_[sharers[process.serial % stride]].node, 0, process.serial / stride};
}

ProcessId Placement::physical(ProcessId logical, Generation generation) const {
  const Serials serials = serials_of(logical.node);
  return {host_of(logical.node), generation, logical.serial * serials.stride + serials.offset};
}

ProcessId Placement::first_process(std::uint32_t rank, Generation generation) const {
  const Block& block = *block_of_rank(rank);
  return physical({block.node, 0, rank - block.first_rank}, generation);
}

}  // namespace tocsin::protocol
