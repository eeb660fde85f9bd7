#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::protocol {

using KeysByNode = std::map<NodeId, std::vector<GroupKey>>;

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

  // `nodes` must not be evicted. Empty if every id is in use.
  [[nodiscard]] std::optional<GroupKey> lend(std::vector<NodeId> nodes);
  void on_returned(NodeId from, std::span<const GroupKey> keys);
  void on_evicted(NodeId node);

  [[nodiscard]] bool has_recalls() const { return unrecalled_.size() >= recall_batch; }
  [[nodiscard]] KeysByNode take_recalls();

  [[nodiscard]] std::size_t ids_used() const { return loans_.size() + free_.size(); }

 private:
  using Loans = std::map<GroupKey, std::vector<NodeId>>;  // Those yet to give it back, sorted.

  // Returns the next loan.
  Loans::iterator strike_off(Loans::iterator loan, NodeId node);
  void reclaim(GroupKey key);

  std::size_t node_count_;
  std::size_t next_fresh_id_;
  Loans loans_;
  std::vector<GroupKey> unrecalled_;
  std::vector<GroupKey> free_;  // With the epoch that each is to have next.
};

}  // namespace tocsin::protocol
