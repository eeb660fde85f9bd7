#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"
#include "protocol/effects.hpp"

namespace tocsin::protocol {

// The step from one view to the next.
struct ViewChange {
  std::vector<Eviction> evictions;
  std::vector<Admission> admissions;

  friend bool operator==(const ViewChange&, const ViewChange&) = default;
  static auto fields(auto& self) { return std::tie(self.evictions, self.admissions); }
};

// The committed view changes, and the members that remain. A node is admitted at most once and
// evicted at most once, so the log is bounded and is never truncated. It is kept encoded, in about
// 50 bytes for a loss and a return, since it is saved whole before each Paxos message.
class ViewLog {
 public:
  explicit ViewLog(std::size_t founder_count, std::span<const ViewChange> changes = {});

  // Whether the change evicts only members, in ascending order, and admits to the next seats.
  [[nodiscard]] bool may_append(const ViewChange& change) const;
  void append(const ViewChange& change);

  [[nodiscard]] std::uint32_t view() const { return static_cast<std::uint32_t>(offsets_.size()); }
  [[nodiscard]] std::vector<ViewChange> changes() const { return decode(encoded_); }
  // The step from `view`, which must not be the newest, to the next.
  [[nodiscard]] ViewChange change_after(std::uint32_t view) const;
  // At most `count` such steps in a row.
  [[nodiscard]] std::vector<ViewChange> changes_after(std::uint32_t view, std::size_t count) const;
  // All the changes, end to end.
  [[nodiscard]] const Bytes& encoded() const { return encoded_; }
  // For bytes that `encoded` has given on this machine.
  [[nodiscard]] static std::vector<ViewChange> decode(ByteView encoded);
  // In ascending order.
  [[nodiscard]] const std::vector<NodeId>& members() const { return members_; }
  [[nodiscard]] bool is_member(NodeId node) const;
  // More than half of the members, or exactly half with the lowest. `nodes` must all be members.
  [[nodiscard]] bool is_majority(const std::set<NodeId>& nodes) const {
    return 2 * nodes.size() + nodes.count(members_.front()) > members_.size();
  }
  // How many seats have ever been taken, by members and by evicted nodes.
  [[nodiscard]] std::size_t seat_count() const { return is_member_.size(); }
  [[nodiscard]] std::size_t vacant_seat_count() const { return seat_limit_ - seat_count(); }
  [[nodiscard]] bool has_admitted(const SeatClaim& claim) const;
  // Whether a seat is left for this claim, and it has not been given one before.
  [[nodiscard]] bool may_admit(const SeatClaim& claim) const;

  // The order in which members start ballots. It is pseudo-random, so that losing a rack does not
  // take all the preferred proposers. It is the same in every view, so that keepalives can keep the
  // network paths to them ready.
  [[nodiscard]] std::size_t proposer_order(NodeId node) const;
  [[nodiscard]] std::vector<NodeId> preferred_proposers(std::size_t count) const;

 private:
  [[nodiscard]] static std::uint64_t shuffle_key_of(NodeId node);

  Bytes encoded_;
  std::vector<std::uint32_t> offsets_;  // Of each change in `encoded_`.
  std::vector<NodeId> members_;
  std::vector<bool> is_member_;
  std::size_t seat_limit_;
  std::vector<std::uint64_t> admitted_nonces_;
};

}  // namespace tocsin::protocol
