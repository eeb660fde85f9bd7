#include "protocol/checkpoints/layout.hpp"

#include <algorithm>

namespace tocsin::checkpoints {
namespace {

// The coefficients of Q repeat after 255 lanes.
constexpr std::size_t lanes_max = 255;

std::size_t group_count(std::size_t holder_count) {
  return std::max<std::size_t>(1, holder_count / group_size_min);
}

}  // namespace

bool Layout::is_valid() const {
  const bool are_nodes_valid =
      std::ranges::adjacent_find(without_parity, std::greater_equal()) == without_parity.end() &&
      (without_parity.empty() || index_of(without_parity.back()) < node_count);
  if (!are_nodes_valid || version().shard_count > shard_count_max ||
      !owners.is_within(version().shard_count, node_count)) {
    return false;
  }
  if (!is_coded) return true;
  const std::size_t holder_count = node_count - without_parity.size();
  const auto guests = std::ranges::count_if(
      without_parity, [this](NodeId node) { return !owners.shards_of(node).empty(); });
  return holder_count >= coded_nodes_min &&
         (holder_count + guests) / group_count(holder_count) < lanes_max;
}

ParitySets::ParitySets(const Layout& layout)
    : node_count_(layout.node_count),
      is_coded_(layout.is_coded),
      columns_(layout.owners.by_node()) {
  for (std::size_t index = 0; index < node_count_; ++index) {
    const NodeId node = node_at(index);
    if (!std::ranges::binary_search(layout.without_parity, node)) holders_.push_back(node);
  }
}

std::vector<ParitySet> ParitySets::covering(NodeId owner) const {
  if (!columns_.contains(owner)) return {};
  if (!is_coded_) return {copies_of(owner)};
  std::vector<ParitySet> sets = group_of(owner);
  std::erase_if(sets, [&](const ParitySet& set) { return std::ranges::count(set.holders, owner); });
  return sets;
}

std::vector<ParitySet> ParitySets::held_by(NodeId holder) const {
  if (!can_hold_parity(holder)) return {};
  std::vector<ParitySet> sets;
  if (is_coded_) {
    sets = group_of(holder);
  } else {
    for (const auto& [owner, shards] : columns_) sets.push_back(copies_of(owner));
  }
  std::erase_if(sets, [&](const ParitySet& set) {
    return set.lanes.empty() || std::ranges::count(set.holders, holder) == 0;
  });
  return sets;
}

ShardRanges ParitySets::lost_shards(const NodePredicate& remains) const {
  ShardRanges lost;
  for (const auto& [owner, shards] : columns_) {
    if (!has_column(owner, remains)) lost.insert(lost.end(), shards.begin(), shards.end());
  }
  return unite(std::move(lost), {});
}

bool ParitySets::can_restore(const NodePredicate& remains) const {
  return std::ranges::all_of(columns_,
                             [&](const auto& column) { return has_column(column.first, remains); });
}

bool ParitySets::has_column(NodeId owner, const NodePredicate& remains) const {
  return remains(owner) || std::ranges::all_of(covering(owner), [&](const ParitySet& set) {
           const auto known = std::ranges::count_if(set.lanes, remains, &Lane::owner);
           return known + std::ranges::count_if(set.holders, remains) >= std::ssize(set.lanes);
         });
}

// A holder that is missing is replaced by the next node that can serve, so the others stay.
ParitySet ParitySets::copies_of(NodeId owner) const {
  ParitySet set{.number = static_cast<std::uint32_t>(owner), .lanes = {{owner}}};
  const std::size_t others = holders_.size() - (can_hold_parity(owner) ? 1 : 0);
  for (std::size_t copy = 1; copy <= std::min(parity_count_max, others); ++copy) {
    const std::size_t wanted = index_of(owner) + copy * node_count_ / (parity_count_max + 1);
    auto position = std::ranges::lower_bound(holders_, node_at(wanted % node_count_));
    for (;; ++position) {
      if (position == holders_.end()) position = holders_.begin();
      if (*position != owner && std::ranges::count(set.holders, *position) == 0) break;
    }
    set.holders.push_back(*position);
  }
  return set;
}

// An owner that cannot hold parity is a guest in a group: it has a lane in every one of its sets.
std::vector<ParitySet> ParitySets::group_of(NodeId member) const {
  std::vector<NodeId> everyone = holders_;
  for (const auto& [owner, shards] : columns_) {
    if (!can_hold_parity(owner)) everyone.push_back(owner);
  }
  const std::size_t groups = group_count(holders_.size());
  std::vector<NodeId> ring;
  std::vector<NodeId> guests;
  for (std::size_t position = (std::ranges::find(everyone, member) - everyone.begin()) % groups;
       position < everyone.size(); position += groups) {
    (position < holders_.size() ? ring : guests).push_back(everyone[position]);
  }

  const auto size = static_cast<std::uint32_t>(ring.size());
  std::vector<ParitySet> sets;
  std::map<NodeId, std::uint32_t> lanes_dealt;
  for (std::uint32_t number = 0; number < size; ++number) {
    ParitySet& set = sets.emplace_back(ParitySet{.number = number});
    for (std::uint32_t step = 0; step < size; ++step) {
      const NodeId node = ring[(number + step) % size];
      if (step < parity_count_max) {
        set.holders.push_back(node);
      } else if (columns_.contains(node)) {
        set.lanes.push_back({node, lanes_dealt[node]++, size - std::uint32_t{parity_count_max}});
      }
    }
    for (const NodeId guest : guests) set.lanes.push_back({guest, number, size});
  }
  return sets;
}

bool ParitySets::can_hold_parity(NodeId node) const {
  return std::ranges::binary_search(holders_, node);
}

}  // namespace tocsin::checkpoints
