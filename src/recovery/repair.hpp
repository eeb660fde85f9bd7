// Recovers a communicator in one agreement, whose decision names the dead, their replacements and
// the new context id.
//
//   1. The first survivor becomes the parent: it starts a replacement for each death that it knows
//      of, and offers them with its vote. The other votes travel meanwhile.
//   2. If the decision names a death that the offer does not cover, or the parent's own, all vote
//   again.
//   3. Each survivor builds the communicator, and the parent sends the replacements a join message.
//
// No rank waits for a message from a replacement. If a replacement dies, or its parent dies before
// the join message, it is just a dead member of the new communicator, and the program's next call
// fails as usual.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "recovery/collectives.hpp"

namespace tocsin::recovery {

enum class RecoveryPolicy : std::uint8_t {
  repair,
  shrink,
  // Repair, in a world that MPI_Comm_spawn made. A replacement would have no parents, and so take
  // itself for one of the job's first ranks. A death is therefore an error.
  repair_without_replacing,
};

enum class WorkOutcome : std::uint8_t {
  finished,
  interrupted,  // By a death or a revoke.
  gave_up,
};

struct RecoveryResult {
  // The worst of the members' outcomes. After a death it is always `interrupted`.
  WorkOutcome outcome = WorkOutcome::finished;
  messaging::CommunicatorRef recovered;  // Null if the outcome is `finished`.
  messaging::FaultPolicy fault_policy;   // For `recovered`, and the same at all its members.
  std::vector<std::int64_t> dead_ranks;
  bool first_survivor = false;  // True at one rank, which logs the recovery.
};

// Sent to a replacement in its join message.
struct ReplacementNote {
  int recoveries = 0;  // Counts this one too.
  ProcessId world;     // See SeriesClaim.
  messaging::FaultPolicy fault_policy;
  static auto fields(auto& self) {
    return std::tie(self.recoveries, self.world, self.fault_policy);
  }
};

// Collective. It fills in the note's policy. If it throws RecoveryError, it does so at every rank.
[[nodiscard]] RecoveryResult recover_communicator(Communicator& comm, RecoveryPolicy policy,
                                                  WorkOutcome own, ReplacementNote note);

}  // namespace tocsin::recovery
