#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <tuple>

#include "base/time.hpp"

namespace tocsin::agent {

// The time from the end of one checkpoint's pause to the next, as --checkpoint-every asks.
//
// For `auto` it is the shortest of these, where a checkpoint costs C and a fault comes every M:
//
//   C / 1.5%, but at least 10 s   what a job spends while it has seen no fault
//   sqrt(2 C M) - C               Daly's first-order optimum, once it has
//   the age of the job            until C is known. The first checkpoints allocate their buffers,
//                                 and cost several times as much as later ones
//
// See journal/checkpoint-interval.md.
class CheckpointInterval {
 public:
  // So many faults have come in so long.
  struct FaultRate {
    std::uint32_t faults = 0;
    std::uint64_t milliseconds = 0;

    static auto fields(auto& self) { return std::tie(self.faults, self.milliseconds); }
  };

  // An empty `fixed` means `auto`.
  CheckpointInterval(std::optional<Duration> fixed, Instant now)
      : fixed_(fixed), began_(now), last_taken_(now), faults_counted_since_(now) {}

  // A checkpoint whose pause ended at `resumed` has taken `cost` from the program.
  void on_taken(Instant resumed, Duration cost);
  // A fault has caused a rollback.
  void on_fault(Instant now);
  // A host that has joined learns of earlier faults from the others. It would otherwise hold them
  // to its longer interval.
  [[nodiscard]] FaultRate fault_rate(Instant now) const;
  void on_heard(Instant now, const FaultRate& of_other_host);

  // The median of the last three, so that one stall does not leave the job long unprotected.
  [[nodiscard]] Duration cost() const;
  [[nodiscard]] Duration get(Instant now) const;
  // For processes that have run since then, after a checkpoint or a rollback.
  [[nodiscard]] Instant next_due(Instant running_since) const;
  [[nodiscard]] bool is_automatic() const { return !fixed_; }

 private:
  std::optional<Duration> fixed_;
  Instant began_;
  Instant last_taken_;
  std::deque<Duration> costs_;
  std::uint32_t faults_ = 0;
  Instant faults_counted_since_;
};

}  // namespace tocsin::agent
