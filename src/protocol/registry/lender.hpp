#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::protocol {

using KeysByNode = std::map<NodeId, std::vector<GroupKey>>;

// Asks one node to give a key back.
struct Recall {
  GroupKey key;
  std::vector<ProcessId> members;  // Those on that node.

  friend bool operator==(const Recall&, const Recall&) = default;
  static auto fields(auto& self) { return std::tie(self.key, self.members); }
};

// Lends this node's group ids. An id is lent again, with the next epoch, only after every member
// node has given it back or been evicted. So at most one epoch of an id is in use at any time, and
// all that is kept per id anywhere is bounded by the number of groups that were alive at once.
//
// Freeing a group sends nothing. Instead the lender recalls keys, a batch at a time, and each
// member node gives them back when it can (see Borrower).
class Lender {
 public:
  static constexpr std::size_t recall_batch = 32;

  Lender(NodeId self, std::size_t node_count);

  // No member may be on an evicted node. Empty if every id is in use.
  [[nodiscard]] std::optional<GroupKey> lend(std::vector<ProcessId> members);
  void on_returned(NodeId from, std::span<const GroupKey> keys);
  void on_evicted(NodeId node);

  [[nodiscard]] bool has_recalls() const { return unrecalled_.size() >= recall_batch; }
  [[nodiscard]] std::map<NodeId, std::vector<Recall>> take_recalls();

  [[nodiscard]] std::size_t ids_used() const { return loans_.size() + free_.size(); }

 private:
  using Loans = std::map<GroupKey, std::vector<NodeId>>;  // Those yet to give it back, sorted.

  // Returns the next loan.
  Loans::iterator strike_off(Loans::iterator loan, NodeId node);
  void reclaim(GroupKey key);

  std::size_t node_count_;
  std::size_t next_fresh_id_;
  Loans loans_;
  std::vector<Recall> unrecalled_;  // With all their members, sorted.
  std::vector<GroupKey> free_;      // With the epoch that each is to have next.
};

}  // namespace tocsin::protocol
