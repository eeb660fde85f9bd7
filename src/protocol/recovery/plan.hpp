#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::protocol {

// What one recovery decides. Every host gets the same.
struct Plan {
  Generation generation = 0;
  Placement placement;
  std::uint64_t version = 0;  // The checkpoint to go back to. 0 means the start of the program.
  // The logical nodes whose hosts were evicted since ranks last ran. Those hosts may wake and
  // write.
  std::vector<NodeId> lost;
  // The hosts that carry out this plan, spares included. Sorted. They take the generation's
  // checkpoints.
  std::vector<NodeId> hosts;
  // Set if `placement` gives some host more ranks than fit in its memory. No rank then starts, and
  // the job waits in `prepare` for a host to join. The next plan is made from this earlier
  // placement.
  std::optional<Placement> before_overfilling;

  friend bool operator==(const Plan&, const Plan&) = default;
  static auto fields(auto& self) {
    return std::tie(self.generation, self.placement, self.version, self.lost, self.hosts,
                    self.before_overfilling);
  }
};

// The life of a generation on one host, in order. Any phase may be cut short by `kill`.
enum class Phase : std::uint8_t {
  prepare,   // Start the processes. A protected job holds them at their entry.
  undo,      // Take the files back to the version.
  restore,   // Load the images, and hold the ranks still.
  run,       // Let the ranks go.
  finalize,  // All are in MPI_Finalize: let it return.
  kill,      // Kill the processes.
  freeze,    // They are gone, and another generation may follow: commit no further checkpoint.
  end,       // The job is over.
};

}  // namespace tocsin::protocol
