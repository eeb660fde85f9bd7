// A job has one series of checkpoints, in which each version replaces the one before. So of two
// communicators that would each save only their own ranks' blocks, the second must be refused.
#pragma once

#include <optional>

#include "recovery/checkpoint_client.hpp"
#include "recovery/collectives.hpp"

namespace tocsin::recovery {

class SeriesClaim {
 public:
  // A world is named by the process that was its rank 0 at first. Replacements inherit the name.
  SeriesClaim(ProcessId world, bool keeps_ranks) : world_(world), keeps_ranks_(keeps_ranks) {}

  [[nodiscard]] ProcessId world() const { return world_; }

  // For the communicator that tocsin_start or tocsin_recover gives.
  void on_new_communicator(const Communicator& comm, int recoveries);

  // Collective. Throws at all ranks if the series is another communicator's.
  void take(Communicator& comm, CheckpointClient& server, const store::Watermarks& status);

 private:
  [[nodiscard]] ProcessId take_for_world(Communicator& comm, CheckpointClient& server) const;
  void take_for_part(Communicator& comm, CheckpointClient& server);
  [[nodiscard]] bool lacks_last_holder(const Communicator& comm) const;
  [[nodiscard]] store::Claim claim_of(const Communicator& comm) const;
  [[nodiscard]] ProcessId holder_of(const store::Claim& claim) const;

  ProcessId world_;
  bool keeps_ranks_;  // Recoveries repair, so each part of the job stays what it was.
  messaging::GroupRef whole_;
  int shrinks_ = 0;
  // Of the first communicator on which this process has restored since the last shrink.
  std::optional<store::Claim> first_;
  // A claim does not outlast a shrink, but these do.
  messaging::GroupRef last_holder_;  // Of those that this process was a member of.
  bool was_refused_ = false;
};

}  // namespace tocsin::recovery
