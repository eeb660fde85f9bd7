#include "protocol/checkpoints/layout.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::checkpoints {
namespace {

// The coefficients of Q repeat after 255 lanes.
constexpr std::size_t lanes_max = 255;

std::size_t group_count(const Layout& layout) {
  const std::size_t holder_count = layout.node_count - layout.without_parity.size();
  const std::size_t rack_size = layout.has_narrow_groups ? layout.racks.most_nodes_in_one() : 0;
  return std::max({layout.machines.most_nodes_on_one(),
                   (rack_size + parity_count_max - 1) / parity_count_max,
                   holder_count / (layout.has_wide_groups ? wide_group_size_min : group_size_min)});
}

}  // namespace

std::size_t Layout::ring_size_min() const {
  return (node_count - without_parity.size()) / group_count(*this);
}

bool Layout::is_valid() const {
  const bool are_nodes_valid =
      std::ranges::adjacent_find(without_parity, std::greater_equal()) == without_parity.end() &&
      (without_parity.empty() || index_of(without_parity.back()) < node_count);
  if (!are_nodes_valid || version().shard_count > shard_count_max ||
      !machines.is_within(node_count) || !racks.is_within(node_count) ||
      !owners.is_within(version().shard_count, node_count)) {
    return false;
  }
  if (!is_coded) return true;
  const std::size_t holder_count = node_count - without_parity.size();
  const auto guests = std::ranges::count_if(
      without_parity, [this](NodeId node) { return !owners.shards_of(node).empty(); });
  const std::size_t groups = group_count(*this);
  return holder_count / groups >= coded_nodes_min && (holder_count + guests) / groups < lanes_max;
}

ParitySets::ParitySets(const Layout& layout)
    : node_count_(layout.node_count),
      is_coded_(layout.is_coded),
      has_newcomers_(layout.has_newcomers),
      group_count_(group_count(layout)),
      columns_(layout.owners.by_node()),
      machines_(layout.machines),
      racks_(layout.racks) {
  for (std::size_t index = 0; index < node_count_; ++index) {
    const NodeId node = node_at(index);
    if (!std::ranges::binary_search(layout.without_parity, node)) holders_.push_back(node);
  }
  if (machines_ != Machines()) std::ranges::sort(holders_, {}, by_machine());
  if (is_coded_) groups_ = form_groups();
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

std::vector<Stripe> ParitySets::stripes() const {
  std::vector<Stripe> stripes;
  if (!is_coded_) {
    for (const auto& [owner, shards] : columns_) {
      const std::vector<NodeId> holders = copies_of(owner).holders;
      stripes.emplace_back(Stripe{holders, holders.size()}).nodes.push_back(owner);
    }
  }
  for (const Group& group : groups_) {
    std::vector<NodeId> members = group.members();
    if (std::ranges::any_of(members, [this](NodeId node) { return columns_.contains(node); }))
      stripes.push_back({std::move(members), parity_count_max});
  }
  return stripes;
}

bool ParitySets::has_column(NodeId owner, const NodePredicate& remains) const {
  return remains(owner) || std::ranges::all_of(covering(owner), [&](const ParitySet& set) {
           const auto known = std::ranges::count_if(set.lanes, remains, &Lane::owner);
           return known + std::ranges::count_if(set.holders, remains) >= std::ssize(set.lanes);
         });
}

ParitySet ParitySets::copies_of(NodeId owner) const {
  std::vector<NodeId> taken{owner};
  const std::size_t others = holders_.size() - (can_hold_parity(owner) ? 1 : 0);
  for (std::size_t copy = 1; copy <= std::min(parity_count_max, others); ++copy)
    taken.push_back(choose_holder(first_choice_for_copy(owner, copy), taken));
  return {static_cast<std::uint32_t>(owner), {{owner}}, {taken.begin() + 1, taken.end()}};
}

// A position in `holders_`, a third of the way round for each copy. Among nodes that are machines
// of their own it goes by their indices, so that the loss of one moves only the copies that it
// held. But once hosts have been replaced, that would heap copies on the node after each gap.
std::size_t ParitySets::first_choice_for_copy(NodeId owner, std::size_t copy) const {
  const auto position_of = [this](NodeId node) {
    return std::ranges::lower_bound(holders_, by_machine()(node), {}, by_machine()) -
           holders_.begin();
  };
  const auto stride = [copy](std::size_t count) { return copy * count / (parity_count_max + 1); };
  return machines_ != Machines() || racks_ != Racks() || has_newcomers_
             ? position_of(owner) + stride(holders_.size())
             : position_of(node_at((index_of(owner) + stride(node_count_)) % node_count_));
}

// The holder at `position` or after it, cyclically, that shares no machine with one of `taken`, and
// if possible no rack with two. If all share a machine, the first that is not one of `taken`.
NodeId ParitySets::choose_holder(std::size_t position, const std::vector<NodeId>& taken) const {
  const auto at = [this](std::size_t index) { return holders_[index % holders_.size()]; };
  const auto machine_of = std::bind_front(&Machines::of, &machines_);
  const auto is_apart = [&](NodeId node) {
    return std::ranges::count(taken, machine_of(node), machine_of) == 0;
  };
  // To skip a whole machine's worth of nodes spreads the copies over the nodes of the next one.
  std::size_t start = position;
  for (std::size_t skips = 0; skips < taken.size() && !is_apart(at(start)); ++skips)
    start += std::ranges::equal_range(holders_, machine_of(at(start)), {}, machine_of).size();
  for (std::size_t turn = 0; turn < 2 * holders_.size(); ++turn) {
    const NodeId node = at(start + turn);
    if (is_apart(node) && (turn >= holders_.size() || !would_overfill_rack(node, taken)))
      return node;
  }
  while (std::ranges::count(taken, at(position)) > 0) ++position;
  return at(position);
}

// Deals the nodes out like cards. A machine has no more nodes than there are groups, so its holders
// go to different ones, and each of its guests finds one that is left. In its first time
// round, a guest also passes over the groups that have two nodes of its rack.
std::vector<ParitySets::Group> ParitySets::form_groups() const {
  std::vector<Group> groups(group_count_);
  std::size_t dealt = 0;
  for (const NodeId holder : holders_) groups[dealt++ % groups.size()].ring.push_back(holder);
  const auto machine_of = std::bind_front(&Machines::of, &machines_);
  for (const auto& [owner, shards] : columns_) {
    if (can_hold_parity(owner)) continue;
    const std::size_t first = dealt++;
    for (std::size_t turn = 0;; ++turn) {
      Group& group = groups[(first + turn) % groups.size()];
      const std::vector<NodeId> members = group.members();
      if (std::ranges::count(members, machine_of(owner), machine_of) > 0 ||
          (turn < groups.size() && would_overfill_rack(owner, members))) {
        continue;
      }
      group.guests.push_back(owner);
      break;
    }
  }
  return groups;
}

std::vector<NodeId> ParitySets::Group::members() const {
  std::vector<NodeId> all = ring;
  all.insert(all.end(), guests.begin(), guests.end());
  return all;
}

bool ParitySets::would_overfill_rack(NodeId node, const std::vector<NodeId>& stripe) const {
  const std::optional<std::size_t> rack = racks_.of(node);
  return rack && std::cmp_greater_equal(
                     std::ranges::count(stripe, rack, std::bind_front(&Racks::of, &racks_)),
                     parity_count_max);
}

std::vector<ParitySet> ParitySets::group_of(NodeId member) const {
  const auto& [ring, guests] = *std::ranges::find_if(groups_, [member](const Group& group) {
    return std::ranges::count(group.ring, member) + std::ranges::count(group.guests, member) > 0;
  });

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
  return std::ranges::binary_search(holders_, by_machine()(node), {}, by_machine());
}

}  // namespace tocsin::checkpoints
