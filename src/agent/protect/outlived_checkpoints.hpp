#pragma once

#include <cstdint>
#include <map>

#include "base/ids.hpp"

namespace tocsin::agent {

// Finds the newest checkpoints that the job's processes have outlived, by beginning another MPI
// operation afterwards (protocol/checkpoints/fallbacks.hpp). Each host compares its own processes'
// counts of operations with those at a checkpoint, and the hosts vote on the two results.
class OutlivedCheckpoints {
 public:
  // ProcessSlot::operations of each local process that has yet to call MPI_Finalize.
  using Counts = std::map<ProcessId, std::uint64_t>;
  // Each of these holds for the job if it holds on every host.
  struct Finding {
    bool all_have_advanced = false;
    bool none_has_advanced = false;
  };

  // The processes have begun from the checkpoint `restored`, with counts of zero.
  explicit OutlivedCheckpoints(std::uint64_t restored) : newest_{restored}, awaited_{restored} {}

  // Call it while the processes are still parked.
  void on_saved(std::uint64_t stamp, const Counts& counts);
  [[nodiscard]] Finding examine(const Counts& counts) const;
  void on_agreed(const Finding& of_job);

  // Stamps, or 0.
  [[nodiscard]] std::uint64_t by_all() const { return by_all_; }
  [[nodiscard]] std::uint64_t by_any() const { return by_any_; }

 private:
  struct Sample {
    std::uint64_t stamp = 0;
    Counts counts;

    [[nodiscard]] std::size_t count_advanced(const Counts& now) const;
  };

  Sample newest_;
  // The checkpoint that some process has yet to outlive. Later ones do not replace it, so that a
  // rank that communicates once an hour need not do so between two checkpoints like all the others.
  Sample awaited_;
  std::uint64_t by_all_ = 0;
  std::uint64_t by_any_ = 0;
};

}  // namespace tocsin::agent
