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
// agent has read its channels, that member's creation is among those that it has open. The key goes
// back when all those have ended, at every member here, and no process holds it. Later creations
// cannot delay it, and neither can those of other processes, which may stay open for hours.
class Borrower {
 public:
  void on_creation_began(ProcessId process, std::uint64_t ticket);
  void on_creation_ended(ProcessId process, std::uint64_t ticket, std::optional<GroupKey> joined);
  void release(ProcessId process, GroupKey key);
  void on_process_gone(ProcessId process);

  // True if the agent must now be asked to drain its channels.
  [[nodiscard]] bool on_recalled(NodeId lender, std::span<const Recall> recalls);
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
  struct Debt {
    NodeId lender{};
    Recall recall;
    std::uint64_t creations_begun = 0;  // When the channels had been drained.
  };
  struct Creation {
    std::uint64_t number = 0;  // In the order of their beginning.
    std::vector<Debt> held_up;
  };
  using Creations = std::map<std::pair<ProcessId, std::uint64_t>, Creation>;

  [[nodiscard]] bool is_held(GroupKey key) const;
  void end(Creations::iterator creation);
  // Leaves the debt with a creation that could yet bring its key, or else to await the releases.
  void review(Debt debt);
  void return_if_unheld(GroupKey key);

  std::uint64_t creations_begun_ = 0;
  Creations open_creations_;
  std::set<std::pair<GroupKey, ProcessId>> holdings_;

  // The stages of a recall, in order. Before the release, it may be held up by creations.
  std::vector<Debt> awaiting_next_drain_;
  std::vector<Debt> awaiting_drain_;
  std::map<GroupKey, NodeId> awaiting_release_;
  KeysByNode returns_;
};

}  // namespace tocsin::protocol
