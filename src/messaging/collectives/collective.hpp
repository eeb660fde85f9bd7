// Executes a schedule:
//
//   BlockingCollective collective(state);
//   broadcast(collective.schedule(), state.local(), buffer, root);
//   const Status status = collective.run();
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <thread>

#include "messaging/collectives/algorithms.hpp"
#include "messaging/collectives/collective_state.hpp"
#include "messaging/datatypes/float_modes.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging::collectives {

// The CollectiveState must outlive it, and once started it must run to completion.
//
// A rank that gets a message of the wrong size or signature takes its remaining steps, so that
// nobody waits for it. But all that it sends from then on is spoiled, which fails the ranks that
// depend on it too.
class Collective : public Request, private Observer {
 public:
  // A persistent collective keeps its schedule, and may be started again once it is done.
  explicit Collective(CollectiveState& state, bool is_persistent = false);
  ~Collective() override;

  // Fill this before calling `start` or `run`.
  [[nodiscard]] Schedule& schedule();

  // Takes the communicator's next sequence number. The collective may be done on return.
  void start();

 protected:
  const Status& start_and_wait();

 private:
  struct Workspace;
  class WorkspaceCache;

  void advance() override;
  [[nodiscard]] bool is_collective() const override { return true; }
  // Returns the outcome, or nothing if it has to wait.
  [[nodiscard]] std::optional<Status> take_steps();
  // These return false if the step must be retried later, or has failed as `outcome_` says.
  [[nodiscard]] bool take(const Step& step);
  [[nodiscard]] bool exchange_within_node(const Step& step);
  [[nodiscard]] Signature signature_of(const Step& step) const;
  // Whether all started transfers have completed, or one has failed; `outcome_` holds the failure.
  [[nodiscard]] bool transfers_settled();
  // Whether the reduction may be applied now. If not, a step that needs it must `await_turn`.
  [[nodiscard]] bool may_combine();
  void await_turn();
  void finish(const Status& status);

  CollectiveState& state_;
  std::unique_ptr<Workspace> workspace_;
  CollectiveState::SequenceNumber number_ = 0;
  Signature refusals_;  // The communicator's, at the start.
  std::size_t next_step_ = 0;
  Status outcome_;
  bool is_persistent_;
  bool has_turn_ = false;   // From `await_turn` until its steps are taken. Progress passes it over.
  FloatModes float_modes_;  // Of the thread that started it.
  // If set, no other thread takes its steps: a user-defined operation may use thread-local data.
  std::optional<std::thread::id> owner_;
};

// Only these may use a node's shared memory, since they run one at a time, and in the same order at
// every rank.
class BlockingCollective final : private Collective {
 public:
  explicit BlockingCollective(CollectiveState& state) : Collective(state) {
    schedule().assume(state.node_sharing().sharing());
  }

  using Collective::schedule;
  using Collective::status;
  const Status& run() { return start_and_wait(); }
};

}  // namespace tocsin::messaging::collectives
