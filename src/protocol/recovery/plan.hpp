#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::protocol {

// An older checkpoint that is tried, because every rollback to the newest has failed.
struct Fallback {
  std::uint64_t version = 0;
  std::uint64_t failed = 0;  // The newest.
  // Otherwise only the processes go back to `version`, and the newest stays valid.
  bool takes_files_back = false;
  std::uint64_t outlasted_ns = 0;  // A job that still runs at this time of day has been cured.
  // With these two the job ends, if `version` turns out to be unusable.
  std::uint8_t status = 0;
  std::string explanation;

  friend auto operator<=>(const Fallback&, const Fallback&) = default;
  static auto fields(auto& self) {
    return std::tie(self.version, self.failed, self.takes_files_back, self.outlasted_ns,
                    self.status, self.explanation);
  }
};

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
  std::optional<Fallback> fallback;
  Generation restarts = 0;  // The generations that count against --max-restarts.

  // The checkpoint whose processes are restored. The files go back to `version`.
  [[nodiscard]] std::uint64_t version_of_processes() const {
    return fallback ? fallback->version : version;
  }

  friend bool operator==(const Plan&, const Plan&) = default;
  static auto fields(auto& self) {
    return std::tie(self.generation, self.placement, self.version, self.lost, self.hosts,
                    self.before_overfilling, self.fallback, self.restarts);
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
