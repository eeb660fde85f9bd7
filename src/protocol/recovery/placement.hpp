#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::protocol {

struct JobShape {
  std::size_t host_count = 1;
  std::size_t spare_count = 0;  // The last hosts, which start with no ranks.
  std::uint32_t rank_count = 1;
  // How many ranks start on each of the first hosts. Empty means equally many on all but the
  // spares. A run that resumes on fewer hosts has more blocks than hosts, and they then share.
  std::vector<std::uint32_t> block_sizes;

  // The shape once nodes have joined, up to that many seats in all. Each is one more spare.
  [[nodiscard]] JobShape with_seats(std::size_t seat_count) const {
    return {seat_count, spare_count + seat_count - host_count, rank_count, block_sizes};
  }
  [[nodiscard]] std::size_t largest_block() const {
    const std::size_t working = host_count - spare_count;
    return block_sizes.empty() ? (rank_count + working - 1) / working
                               : std::ranges::max(block_sizes);
  }
};

// Divides `total` in proportion to `weights`, of which one must be positive. What is left after
// rounding down goes to the first parts that have a weight: 8 by {1, 0, 1, 1} is {3, 0, 3, 2}.
[[nodiscard]] std::vector<std::uint32_t> apportion(std::uint32_t total,
                                                   std::span<const std::uint32_t> weights);

// For each host that shares its machine with others (--local-nodes): the seat that stands for that
// machine. Any other host stands for its own.
using SharedMachines = std::map<NodeId, NodeId>;
[[nodiscard]] inline NodeId machine_of(NodeId host, const SharedMachines& machines) {
  const auto found = machines.find(host);
  return found != machines.end() ? found->second : host;
}

// For the machines whose memory is short: how many ranks each can hold in all.
using RankLimits = std::map<NodeId, std::uint32_t>;

// Which host runs which ranks in one generation.
//
// The ranks are dealt in consecutive blocks. Each block is a logical node, and is named after the
// host that it was dealt to. A rollback moves a logical node as a whole, so its ranks still share
// memory and still add up in the same order. A host may come to run several.
//
// A process has two ids. Its logical id is (logical node, 0, index in the block) in every
// generation, so a process image may hold it. Its physical id is (host, generation, serial), and is
// never used again. The agents know only physical ids.
class Placement {
 public:
  struct Block {
    NodeId node{};
    NodeId host{};
    std::uint32_t first_rank = 0;
    std::uint32_t count = 0;

    friend bool operator==(const Block&, const Block&) = default;
    static auto fields(auto& self) {
      return std::tie(self.node, self.host, self.first_rank, self.count);
    }
  };
  // The logical nodes of a host take its serials in turn, so that each can have any number of
  // processes: the one with index i gets serial i * stride + offset.
  struct Serials {
    std::uint32_t stride = 1;
    std::uint32_t offset = 0;
  };

  Placement() = default;  // For decoding.
  // Deals the ranks anew, which only processes that start from the beginning can bear. A spare
  // takes over the block of an unavailable host, so that the other ranks keep their hosts and their
  // local files. Only when the spares run out do the other blocks grow, in proportion to their
  // sizes.
  explicit Placement(const JobShape& shape, const std::set<NodeId>& unavailable = {});
  // Moves each logical node whose host is unavailable to the host with the fewest ranks, which is a
  // spare if there is one, and among equals to the one whose machine has the fewest. Some host must
  // be available. A machine is taken past its limit only if every machine would be. Short of
  // that, a host in `passed_over` is the last choice.
  [[nodiscard]] Placement without(const std::set<NodeId>& unavailable,
                                  const RankLimits& limits = {},
                                  const SharedMachines& machines = {},
                                  const std::set<NodeId>& passed_over = {}) const;
  [[nodiscard]] std::map<NodeId, std::uint32_t> ranks_by_machine(
      const SharedMachines& machines) const;

  // Adds hosts without ranks, up to that many seats in all.
  [[nodiscard]] Placement with_seats(std::size_t seat_count) const;
  // Moves logical nodes from `crowded`, last come first, each to an available host that has none,
  // until `crowded` has only one or no such host is left.
  [[nodiscard]] Placement relieving(NodeId crowded, const std::set<NodeId>& unavailable) const;

  // Hosts in later seats joined after this placement was made, and have no ranks in it.
  [[nodiscard]] std::size_t seat_count() const { return by_host_.size(); }
  [[nodiscard]] std::span<const Block> blocks() const { return blocks_; }  // In order of rank.
  [[nodiscard]] std::uint32_t largest_block() const;                       // Its number of ranks.
  [[nodiscard]] std::vector<Block> blocks_on(NodeId host) const;
  [[nodiscard]] std::vector<std::uint32_t> ranks_on(NodeId host) const;
  [[nodiscard]] bool has_ranks(NodeId host) const { return !indexes_on(host).empty(); }
  // Null if the job has no such rank.
  [[nodiscard]] const Block* block_of_rank(std::uint32_t rank) const;
  // The host of a logical node. A host with no block stands for itself, for what is spawned there.
  [[nodiscard]] NodeId host_of(NodeId node) const;
  [[nodiscard]] Serials serials_of(NodeId node) const;

  // These take physical ids. The rank is empty for a process that was spawned later.
  [[nodiscard]] std::optional<std::uint32_t> rank_of(ProcessId process) const;
  [[nodiscard]] ProcessId logical(ProcessId process) const;
  [[nodiscard]] ProcessId physical(ProcessId logical, Generation generation) const;
  // The physical id of the process that a generation starts for `rank`.
  [[nodiscard]] ProcessId first_process(std::uint32_t rank, Generation generation) const;

  friend bool operator==(const Placement&, const Placement&) = default;
  static auto fields(auto& self) { return std::tie(self.blocks_, self.by_host_, self.by_node_); }

 private:
  [[nodiscard]] std::span<const std::uint32_t> indexes_on(NodeId host) const;
  [[nodiscard]] const Block* block_of_node(NodeId node) const;

  std::vector<Block> blocks_;
  // Indexes into `blocks_`.
  std::vector<std::vector<std::uint32_t>> by_host_;
  std::vector<std::optional<std::uint32_t>> by_node_;
};

}  // namespace tocsin::protocol
