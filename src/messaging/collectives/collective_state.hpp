// Guarantees that no rank stays blocked in a collective after a member has died. Most ranks in a
// collective are not waiting on the dead one directly, so each rank fails the collective as soon as
// it learns of the death, without the need for a revoke.
//
// There is one exception. The failure notice may reach a slow rank inside a collective that the
// dead rank had completed, and whose messages are all in flight. The notice carries the dead rank's
// count of completed collectives, and a collective below that count continues. If one of those
// messages is lost after all, its receiver invalidates the count for the whole job, and the first
// rule then unblocks every other rank.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "messaging/collectives/layout.hpp"
#include "messaging/collectives/node_sharing.hpp"
#include "messaging/collectives/signature.hpp"
#include "messaging/engine/context.hpp"
#include "messaging/engine/match_key.hpp"

namespace tocsin::messaging::collectives {

// The state shared by one communicator's collectives. All members start them in the same order, and
// so give them the same sequence numbers. The number is the message tag, so the messages of a
// failed collective cannot match those of another.
class CollectiveState {
 public:
  explicit CollectiveState(Context& context) : context_(context) {}

  [[nodiscard]] Context& context() const { return context_; }

  // The local group, laid out by the nodes on which its members run now.
  [[nodiscard]] const Layout& local() { return local_ ? *local_ : make_local(); }
  // The local group, laid out by home node (see HomeNodes), which faults do not change. Reductions
  // use this layout, so that their order stays the same.
  [[nodiscard]] const Layout& by_home() { return by_home_ != nullptr ? *by_home_ : make_by_home(); }
  // The layout for barriers. On an intracommunicator it is `by_home`, so that barriers can use the
  // nodes' shared memory. On an intercommunicator it is both groups, in the order of the
  // context's members.
  [[nodiscard]] const Layout& everyone();
  // The remote group of an intercommunicator; `self` is this process's rank in the local group.
  [[nodiscard]] Team remote() const;
  [[nodiscard]] NodeSharing& node_sharing() { return node_sharing_; }

  [[nodiscard]] std::uint32_t begun_count() const { return next_; }
  // For a collective that this rank has not begun, since its arguments were invalid. All later ones
  // are signed with that, so they fail between this rank and one that did begin it.
  void note_refusal() { refusals_ = refusals_.with(next_); }

 private:
  friend class Collective;
  using SequenceNumber = std::uint32_t;

  [[nodiscard]] Layout lay_out(int first, std::span<const NodeId> nodes, int cores) const;
  const Layout& make_local();
  const Layout& make_by_home();

  [[nodiscard]] SequenceNumber open();
  [[nodiscard]] static MatchKey address(SequenceNumber number, int peer, Signature signature) {
    return {peer, static_cast<int>(number & INT32_MAX), MatchClass::collective, signature.value()};
  }
  // The failure that keeps collective `number` from completing, if any.
  [[nodiscard]] std::optional<Status> blocking_failure(SequenceNumber number) const {
    if (!context_.revoked() && context_.failed().empty()) [[likely]] {
      return std::nullopt;
    }
    return find_blocking_failure(number);
  }
  [[nodiscard]] std::optional<Status> find_blocking_failure(SequenceNumber number) const;
  [[nodiscard]] bool had_finished(ProcessId dead, SequenceNumber number) const;
  // A source whose death has been reported to the program. Death is final, so what that rank had
  // posted is then refused, as its unreceived messages are.
  [[nodiscard]] std::optional<ProcessId> fenced_source(const NodeExchange& exchange) {
    return context_.failed().empty() ? std::nullopt : find_fenced_source(exchange);
  }
  [[nodiscard]] std::optional<ProcessId> find_fenced_source(const NodeExchange& exchange);
  void close(SequenceNumber number, const Status& status);

  Context& context_;
  std::optional<Layout> local_;
  std::unique_ptr<Layout> home_layout_;  // By home, where that differs from `local_`.
  const Layout* by_home_ = nullptr;      // Points to one of the two above.
  std::optional<Layout> everyone_;
  NodeSharing node_sharing_{*this};

  SequenceNumber next_ = 0;
  Signature refusals_;
  std::vector<SequenceNumber> open_;  // Oldest first.
  // The earliest collective that failed here because of a death, and the dead process. All later
  // collectives fail too.
  struct FirstFailure {
    SequenceNumber number;
    ProcessId process;
  };
  std::optional<FirstFailure> first_failure_;
};

}  // namespace tocsin::messaging::collectives
