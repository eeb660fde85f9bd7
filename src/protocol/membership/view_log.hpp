#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "protocol/effects.hpp"

namespace tocsin::protocol {

// The step from one view to the next.
struct ViewChange {
  std::vector<Eviction> evictions;

  friend bool operator==(const ViewChange&, const ViewChange&) = default;
  static auto fields(auto& self) { return std::tie(self.evictions); }
};

// The committed view changes, and the members that remain. Each change evicts a node, so the log
// stays short and is never truncated.
class ViewLog {
 public:
  explicit ViewLog(std::size_t node_count);

  // Whether the change evicts only members, and lists them in ascending order.
  [[nodiscard]] bool may_append(const ViewChange& change) const;
  void append(const ViewChange& change);

  [[nodiscard]] std::uint32_t view() const { return static_cast<std::uint32_t>(changes_.size()); }
  [[nodiscard]] std::span<const ViewChange> changes() const { return changes_; }
  // In ascending order.
  [[nodiscard]] const std::vector<NodeId>& members() const { return members_; }
  [[nodiscard]] bool is_member(NodeId node) const;

  // The order in which members start ballots. It is pseudo-random, so that losing a rack does not
  // take all the preferred proposers. It is the same in every view, so that keepalives can keep the
  // network paths to them ready.
  [[nodiscard]] std::size_t proposer_order(NodeId node) const;
  [[nodiscard]] std::vector<NodeId> preferred_proposers(std::size_t count) const;

 private:
  [[nodiscard]] static std::uint64_t shuffle_key_of(NodeId node);

  std::vector<ViewChange> changes_;
  std::vector<NodeId> members_;
  std::vector<bool> is_member_;
};

}  // namespace tocsin::protocol
