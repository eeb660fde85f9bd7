#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "protocol/registry/lender.hpp"

namespace tocsin::protocol {

// Knows which group keys this node's processes hold, and gives recalled keys back.
//
// That nobody here holds a key is not enough: it may still be on its way to a slow member. But a
// key is lent only after every member has begun the creation, so before it was recalled. Once the
// agent has read its channels, that member's creation is among those that are open here. The key
// goes back when those have all ended and no process holds it. Later creations cannot delay it.
class Borrower {
 public:
  void on_creation_began(ProcessId process, std::uint64_t ticket);
  void on_creation_ended(ProcessId process, std::uint64_t ticket, std::optional<GroupKey> joined);
  void release(ProcessId process, GroupKey key);
  void on_process_gone(ProcessId process);

  // True if the agent must now be asked to drain its channels.
  [[nodiscard]] bool on_recalled(NodeId lender, std::span<const GroupKey> keys);
  // Likewise: recalls that came after the last request are not covered by it.
  [[nodiscard]] bool on_channels_drained();

  [[nodiscard]] bool has_returns() const { return !returns_.empty(); }
  [[nodiscard]] KeysByNode take_returns() { return std::exchange(returns_, {}); }

  // A process may use a group before its creation ends.
  [[nodiscard]] bool may_be_in_use(GroupKey key) const {
    return !open_creations_.empty() || is_held(key);
  }

  // How many things are being remembered.
  [[nodiscard]] std::size_t size() const;

 private:
  struct Recall {
    NodeId lender{};
    GroupKey key;
  };

  [[nodiscard]] bool is_held(GroupKey key) const;
  void review_recalls();
  void return_if_unheld(GroupKey key);

  std::uint64_t creations_begun_ = 0;
  // Numbered in the order of their beginning.
  std::map<std::pair<ProcessId, std::uint64_t>, std::uint64_t> open_creations_;
  std::set<std::pair<GroupKey, ProcessId>> holdings_;

  // The stages of a recall, in order.
  std::vector<Recall> awaiting_next_drain_;
  std::vector<Recall> awaiting_drain_;
  std::multimap<std::uint64_t, Recall> awaiting_creations_;  // Those numbered below the key.
  std::map<GroupKey, NodeId> awaiting_release_;
  KeysByNode returns_;
};

}  // namespace tocsin::protocol
