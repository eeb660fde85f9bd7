// Executes a schedule:
//
//   Collective collective(state);
//   broadcast(collective.schedule(), state.local(), buffer, root);
//   const Status status = collective.run();  // Or start() now, and check done() later.
#pragma once

#include <cstddef>
#include <memory>

#include "messaging/collectives/algorithms.hpp"
#include "messaging/collectives/collective_state.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging::collectives {

// The CollectiveState must outlive it, and once started it must run to completion.
class Collective : public Request, private Observer {
 public:
  // A persistent collective keeps its schedule, and may be started again once it is done.
  explicit Collective(CollectiveState& state, bool is_persistent = false);
  ~Collective() override;

  // Fill this before calling `start` or `run`.
  [[nodiscard]] Schedule& schedule();

  // Takes the communicator's next sequence number. The collective may be done on return.
  void start();
  const Status& run();

 private:
  struct Workspace;
  class WorkspaceCache;

  void advance() override;
  [[nodiscard]] bool is_collective() const override { return true; }
  // Returns the outcome, or nothing if it has to wait.
  [[nodiscard]] std::optional<Status> take_steps();
  // Returns false if the step must be retried later.
  [[nodiscard]] bool take(const Step& step);
  // Whether all started transfers have completed, or one has failed; `outcome_` holds the failure.
  [[nodiscard]] bool transfers_settled();
  void finish(const Status& status);

  CollectiveState& state_;
  std::unique_ptr<Workspace> workspace_;
  CollectiveState::SequenceNumber number_ = 0;
  std::size_t next_step_ = 0;
  Status outcome_;
  bool is_persistent_;
};

}  // namespace tocsin::messaging::collectives
