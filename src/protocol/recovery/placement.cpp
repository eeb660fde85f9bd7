#include "protocol/recovery/placement.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/error.hpp"

namespace tocsin::protocol {
namespace {

struct WorkingHosts {
  std::vector<NodeId> hosts;  // In order of rank.
  std::vector<std::uint32_t> weights;
};

// A host that starts with no ranks serves as a spare, whether or not it was asked for as one.
WorkingHosts working_hosts(const JobShape& shape, const std::set<NodeId>& unavailable) {
  std::vector<std::uint32_t> weights = shape.block_sizes;
  if (weights.empty()) weights.assign(shape.host_count - shape.spare_count, 1);
  weights.resize(shape.host_count);
  std::vector<NodeId> spares;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    if (weights[index] == 0 && !unavailable.contains(node_at(index)))
      spares.push_back(node_at(index));
  }
  auto spare = spares.begin();
  WorkingHosts working;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const bool is_lost = unavailable.contains(node_at(index));
    if (weights[index] == 0 || (is_lost && spare == spares.end())) continue;
    working.hosts.push_back(is_lost ? *spare++ : node_at(index));
    working.weights.push_back(weights[index]);
  }
  return working;
}

}  // namespace

std::vector<std::uint32_t> apportion(std::uint32_t total, std::span<const std::uint32_t> weights) {
  const std::uint64_t sum = std::accumulate(weights.begin(), weights.end(), std::uint64_t{0});
  TOCSIN_ASSERT(sum > 0);
  std::vector<std::uint32_t> parts;
  std::uint32_t left = total;
  for (const std::uint64_t weight : weights) {
    parts.push_back(static_cast<std::uint32_t>(total * weight / sum));
    left -= parts.back();
  }
  for (std::size_t index = 0; left > 0; ++index) {
    if (weights[index] == 0) continue;
    ++parts[index];
    --left;
  }
  return parts;
}

Placement::Placement(const JobShape& shape, const std::set<NodeId>& unavailable)
    : by_host_(shape.host_count), by_node_(shape.host_count) {
  if (shape.block_sizes.size() > shape.host_count) {
    // As if the job had begun with a host for each block, and had lost the last ones.
    std::set<NodeId> absent = unavailable;
    for (std::size_t index = shape.host_count; index < shape.block_sizes.size(); ++index)
      absent.insert(node_at(index));
    *this = Placement(shape.with_seats(shape.block_sizes.size()))
                .without(absent)
                .with_seats(shape.host_count);
    return;
  }
  const WorkingHosts working = working_hosts(shape, unavailable);
  const std::vector<std::uint32_t> counts = apportion(shape.rank_count, working.weights);
  std::uint32_t first = 0;
  for (std::uint32_t index = 0; first < shape.rank_count; ++index) {
    const NodeId host = working.hosts[index];
    blocks_.push_back({host, host, first, counts[index]});
    by_host_[index_of(host)] = {index};
    by_node_[index_of(host)] = index;
    first += counts[index];
  }
}

Placement Placement::without(const std::set<NodeId>& unavailable, const RankLimits& limits,
                             const SharedMachines& machines,
                             const std::set<NodeId>& passed_over) const {
  std::set<std::pair<std::size_t, NodeId>> loads;
  for (std::size_t index = 0; index < by_host_.size(); ++index) {
    const NodeId host = node_at(index);
    if (!unavailable.contains(host)) loads.emplace(ranks_on(host).size(), host);
  }
  TOCSIN_ASSERT(!loads.empty());
  std::map<NodeId, std::uint32_t> machine_loads = ranks_by_machine(machines);
  for (const NodeId lost : unavailable) {
    if (has_ranks(lost)) machine_loads[machine_of(lost, machines)] -= ranks_on(lost).size();
  }
  Placement moved = *this;
  for (const NodeId lost : unavailable) {
    if (!has_ranks(lost)) continue;
    for (const std::uint32_t block : std::exchange(moved.by_host_[index_of(lost)], {})) {
      const auto unfitness = [&](const std::pair<std::size_t, NodeId>& each) {
        const NodeId machine = machine_of(each.second, machines);
        const std::uint32_t ranks = machine_loads[machine] + blocks_[block].count;
        return std::tuple(limits.contains(machine) && ranks > limits.at(machine),
                          passed_over.contains(each.second), each.first, ranks);
      };
      const auto [load, host] =
          loads.extract(std::ranges::min_element(loads, {}, unfitness)).value();
      machine_loads[machine_of(host, machines)] += blocks_[block].count;
      loads.emplace(load + blocks_[block].count, host);
      moved.blocks_[block].host = host;
      moved.by_host_[index_of(host)].push_back(block);
    }
  }
  return moved;
}

std::map<NodeId, std::uint32_t> Placement::ranks_by_machine(const SharedMachines& machines) const {
  std::map<NodeId, std::uint32_t> ranks;
  for (const Block& block : blocks_) ranks[machine_of(block.host, machines)] += block.count;
  return ranks;
}

Placement Placement::with_seats(std::size_t seat_count) const {
  Placement wider = *this;
  wider.by_host_.resize(seat_count);
  return wider;
}

Placement Placement::relieving(NodeId crowded, const std::set<NodeId>& unavailable) const {
  Placement moved = *this;
  for (std::size_t index = 0; index < seat_count() && moved.indexes_on(crowded).size() > 1;
       ++index) {
    if (has_ranks(node_at(index)) || unavailable.contains(node_at(index))) continue;
    std::vector<std::uint32_t>& sharers = moved.by_host_[index_of(crowded)];
    moved.blocks_[sharers.back()].host = node_at(index);
    moved.by_host_[index] = {sharers.back()};
    sharers.pop_back();
  }
  return moved;
}

std::span<const std::uint32_t> Placement::indexes_on(NodeId host) const {
  if (index_of(host) >= by_host_.size()) return {};
  return by_host_[index_of(host)];
}

std::uint32_t Placement::largest_block() const {
  return std::ranges::max(blocks_, {}, &Block::count).count;
}

std::vector<Placement::Block> Placement::blocks_on(NodeId host) const {
  std::vector<Block> blocks;
  for (const std::uint32_t block : indexes_on(host)) blocks.push_back(blocks_[block]);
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
  const std::span<const std::uint32_t> sharers = indexes_on(process.node);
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
