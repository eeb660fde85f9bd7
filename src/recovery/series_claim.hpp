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
  explicit SeriesClaim(ProcessId world) : world_(world) {}

  [[nodiscard]] ProcessId world() const { return world_; }

  // For the communicator that tocsin_start or tocsin_recover gives.
  void on_new_communicator(const Communicator& comm, int recoveries);

  // Collective. Throws at all ranks if the series is another communicator's.
  void take(Communicator& comm, CheckpointClient& server, const store::Watermarks& status);

 private:
  [[nodiscard]] ProcessId take_for_world(Communicator& comm, CheckpointClient& server) const;
  void take_for_part(Communicator& comm, CheckpointClient& server) const;

  ProcessId world_;
  // Rank 0 of the first communicator on which this process has restored since the last recovery.
  std::optional<ProcessId> first_;
  int whole_size_ = 0;
  int recoveries_ = 0;
};

}  // namespace tocsin::recovery
