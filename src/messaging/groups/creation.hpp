// Creates communicators from a parent (dup, split, merge, create_group). A new communicator either
// exists at every live member or is revoked. It takes two rounds up and down a tree:
//
//   1. Up: every member has entered, with its color and key. The root allocates the context ids.
//      Down: the table of choices and ids. Each member builds its communicator, but withholds it.
//   2. Up: every member has built its communicator. Down: the outcome, which releases it.
//
// The root's node has only so many ids. If a split has many colors, or that node has none to lend,
// the first round is taken twice: in between, each color's first member allocates its id.
//
// A death or a revoke can fail a creation at some members and not at others. With only the first
// round, a member that succeeded could wait for ever on a live member that never learned of the new
// communicator. With the second, no member succeeds before all know the context id, and a member
// that fails after that revokes the communicator.
//
// Once many have been made from one intracommunicator, a blocking creation among all its members
// takes its ids from SpareContextIds. The first round is then an allgather of the choices, or
// nothing, and the second a barrier.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "messaging/groups/communicator.hpp"
#include "messaging/groups/context_id_allocation.hpp"
#include "messaging/groups/creation_spec.hpp"
#include "messaging/groups/tree_exchange.hpp"

namespace tocsin::messaging {

// Called just before the request is done. Gets null on failure, or if this member has no color.
using CommunicatorCallback = std::function<void(CommunicatorRef)>;

// Starts on construction, and must not be destroyed before it is done.
class Creation : public Request, private Observer {
 public:
  Creation(Communicator& parent, CreationSpec spec, CommunicatorCallback deliver);

 private:
  enum class Stage : std::uint8_t {
    gathering,          // Waiting for the children to enter.
    allocating,         // Waiting for the agent's context ids.
    awaiting_table,     // Waiting for the parent's table.
    sending_choices,    // Sending a table that lacks ids, before the first round is repeated.
    awaiting_children,  // Waiting for the children to build their communicators.
    awaiting_outcome,
    announcing,  // Waiting for the sends of the outcome to complete.
  };

  void advance() override;

  // Moves on by one stage, or returns false.
  bool step();
  void allocate_context_ids();
  void record_context_ids();
  void broadcast_table();
  void announce(bool success);
  bool finish();

  // A revoke, or the death of a participant.
  [[nodiscard]] std::optional<Status> blocking_failure() const;
  [[nodiscard]] std::span<std::byte> table_bytes();
  [[nodiscard]] std::span<std::byte> choice_bytes();
  [[nodiscard]] int table_tag() const { return spec_.tag; }
  [[nodiscard]] int outcome_tag() const { return spec_.tag + 1; }

  CommunicatorRef parent_;
  CommunicatorRef root_;  // Read at the start, since the policy may change before the end.
  CreationSpec spec_;
  CommunicatorCallback deliver_;
  std::uint64_t request_id_;
  Stage stage_ = Stage::gathering;
  std::vector<Assignment> table_;
  std::vector<std::int32_t> colors_;  // Those whose ids this process allocates, sorted.
  bool is_repeating_ = false;         // It takes the first round for the second time.
  std::optional<ContextIdAllocation> allocation_;
  CommunicatorRef built_;
  bool success_ = false;
  TreeExchange tree_exchange_;  // Last, so that it is destroyed before its buffers.
};

// The blocking form.
[[nodiscard]] Status create(Communicator& parent, CreationSpec spec, CommunicatorRef& result);

}  // namespace tocsin::messaging
