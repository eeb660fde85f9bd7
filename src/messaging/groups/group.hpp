#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::messaging {

// The session that a group or a communicator comes from. A process uses no number twice.
enum class SessionId : std::uint64_t { world };  // What MPI_Init began.

// An MPI group: distinct processes in rank order. Immutable, so it can be shared.
class Group {
 public:
  explicit Group(std::vector<ProcessId> members, SessionId session = SessionId::world);

  [[nodiscard]] int size() const { return static_cast<int>(members_.size()); }
  [[nodiscard]] ProcessId operator[](int rank) const { return members_[rank]; }
  [[nodiscard]] const std::vector<ProcessId>& members() const { return members_; }

  // Only of a group that the program has a handle for.
  [[nodiscard]] SessionId session() const { return session_; }

  [[nodiscard]] std::optional<int> rank_of(ProcessId process) const;
  [[nodiscard]] bool contains(ProcessId process) const { return rank_of(process).has_value(); }
  [[nodiscard]] bool includes(const Group& other) const;

  // The members' nodes, sorted and without duplicates.
  [[nodiscard]] std::vector<NodeId> nodes() const;

 private:
  [[nodiscard]] int rank_in_sorted_order(int place) const {
    return ranks_by_process_.empty() ? place : ranks_by_process_[place];
  }

  std::vector<ProcessId> members_;
  SessionId session_;
  std::vector<int> ranks_by_process_;  // Empty if `members_` is sorted.
};

using GroupRef = std::shared_ptr<const Group>;

[[nodiscard]] inline GroupRef make_group(std::vector<ProcessId> members,
                                         SessionId session = SessionId::world) {
  return std::make_shared<const Group>(std::move(members), session);
}

// The members that satisfy `keep`, in the same order.
template <typename Predicate>
[[nodiscard]] std::vector<ProcessId> members_if(const Group& group, Predicate keep) {
  std::vector<ProcessId> kept = group.members();
  std::erase_if(kept, [&](ProcessId member) { return !keep(member); });
  return kept;
}

}  // namespace tocsin::messaging
