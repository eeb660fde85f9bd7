// Where the shards of a version lie, and where their redundancy does. Every node computes both from
// a few words that the root has decided.
//
// Each shard has one owner. An owner's shards, end to end, are its column. A column is dealt in
// blocks into lanes. A parity set is lanes of different nodes, and two more nodes that hold their P
// and Q parity, as in RAID 6, so that any two of its nodes may be lost.
//
//   Layout   Parity sets                                              Redundancy
//   coded    Nodes form groups of 10 to 19, or one smaller group.     2 / (group - 2)
//            A job that is short of memory has groups of 20 to 39.
//            Each pair of neighbours in a group holds the parity of
//            one lane of every other member.
//   copied   Each column is a set of one lane, whose parity is two    2
//            copies of it.
//
// A group takes every n-th node in the order of the machines, and copies lie a third of the job
// apart, so that neighbours in the host list share as few sets as they can.
//
// No set has two nodes of one machine, so any two machines may be lost too. With four nodes on each
// of six machines, for example, there are four groups of six. Groups of under four are not formed,
// and copies serve instead. Two machines can only outlive the loss of one.
//
// Where racks are named, groups may be narrower, so that none has over two nodes of a rack. Four
// racks of five nodes make groups of seven, seven and six.
#pragma once

#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "protocol/checkpoints/directory.hpp"
#include "protocol/checkpoints/machines.hpp"
#include "protocol/checkpoints/racks.hpp"
#include "protocol/checkpoints/version.hpp"

namespace tocsin::checkpoints {

inline constexpr std::size_t parity_count_max = 2;
// Two versions in groups of 10 take 2.5 times the state. A wider group saves little more, and is
// likelier to contain three of the nodes that are lost together.
inline constexpr std::size_t group_size_min = 10;
// For a job that is short of memory. One copy and two versions' parity take 1.22 times the state.
inline constexpr std::size_t wide_group_size_min = 20;
// A smaller group would be copies under another name.
inline constexpr std::size_t coded_nodes_min = parity_count_max + 2;

struct Layout {
  DecisionId id;
  std::uint16_t node_count = 0;
  std::vector<NodeId> without_parity;  // Evicted nodes, and those that lack the memory. Sorted.
  bool is_coded = false;
  Directory owners;
  Machines machines;
  bool has_wide_groups = false;
  bool has_newcomers = false;  // Nodes have joined, so most indices may be those of evicted ones.
  Racks racks;
  bool has_narrow_groups = false;  // There are half as many as the largest rack has nodes.

  [[nodiscard]] const Version& version() const { return id.version; }
  // How many nodes hold parity in the smallest group, if it is coded.
  [[nodiscard]] std::size_t ring_size_min() const;
  // For one that came from a file or from another node.
  [[nodiscard]] bool is_valid() const;

  friend auto operator<=>(const Layout&, const Layout&) = default;
  static auto fields(auto& self) {
    return std::tie(self.id, self.node_count, self.without_parity, self.is_coded, self.owners,
                    self.machines, self.has_wide_groups, self.has_newcomers, self.racks,
                    self.has_narrow_groups);
  }
};

// Blocks `index`, `index + count`, `index + 2 * count` and so on, of a node's column.
struct Lane {
  NodeId owner{};
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

struct ParitySet {
  std::uint32_t number = 0;     // Tells it from the other sets whose parity a node holds.
  std::vector<Lane> lanes;      // In the order of the ring, starting after the holders.
  std::vector<NodeId> holders;  // Of P, and then of Q. Fewer in a job of one or two nodes.
};

// A group, or an owner and the holders of its copies. Any `parity_count` of its nodes may be lost.
struct Stripe {
  std::vector<NodeId> nodes;
  std::size_t parity_count = 0;
};

using NodePredicate = std::function<bool(NodeId)>;

// The parity sets of a layout.
class ParitySets {
 public:
  explicit ParitySets(const Layout& layout);

  // One for each lane of the owner's column, in order.
  [[nodiscard]] std::vector<ParitySet> covering(NodeId owner) const;
  [[nodiscard]] std::vector<ParitySet> held_by(NodeId holder) const;
  // The shards that are neither on a node that `remains`, nor can be rebuilt from those.
  [[nodiscard]] ShardRanges lost_shards(const NodePredicate& remains) const;
  [[nodiscard]] bool can_restore(const NodePredicate& remains) const;
  // Those that have shards.
  [[nodiscard]] std::vector<Stripe> stripes() const;

 private:
  struct Group {
    std::vector<NodeId> ring;    // The members that hold parity.
    std::vector<NodeId> guests;  // Those that cannot. Each has a lane in every one of the sets.

    [[nodiscard]] std::vector<NodeId> members() const;
  };

  [[nodiscard]] bool has_column(NodeId owner, const NodePredicate& remains) const;
  [[nodiscard]] ParitySet copies_of(NodeId owner) const;
  [[nodiscard]] std::size_t first_choice_for_copy(NodeId owner, std::size_t copy) const;
  [[nodiscard]] NodeId choose_holder(std::size_t position, const std::vector<NodeId>& taken) const;
  [[nodiscard]] std::vector<Group> form_groups() const;
  [[nodiscard]] bool would_overfill_rack(NodeId node, const std::vector<NodeId>& stripe) const;
  [[nodiscard]] std::vector<ParitySet> group_of(NodeId member) const;
  [[nodiscard]] bool can_hold_parity(NodeId node) const;
  // The key by which `holders_` is sorted.
  [[nodiscard]] auto by_machine() const {
    return [this](NodeId node) { return std::pair(machines_.of(node), node); };
  }

  std::size_t node_count_;
  bool is_coded_;
  bool has_newcomers_;
  std::size_t group_count_;
  ShardsByNode columns_;
  Machines machines_;
  Racks racks_;
  std::vector<NodeId> holders_;  // The nodes that can hold parity, machine by machine.
  std::vector<Group> groups_;    // Empty unless it is coded.
};

}  // namespace tocsin::checkpoints
