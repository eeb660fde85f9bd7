#pragma once

#include <cstdint>

namespace tocsin::protocol {

// What the agents vote on when they agree on the state of a generation. Each flag is set for the
// job if it is set on any host.
enum class StatusFlag : std::uint8_t {
  // These describe one vote.
  spawned,   // Since the last round, so some host may have voted too early.
  early,     // Some host has not finished its phase, and votes only in order to seat a newcomer.
  running,   // Some process has yet to exit.
  unfrozen,  // Some host has not reached Phase::freeze, so its vote says nothing of a next plan.
  // These stay true for the rest of the generation.
  aborted,         // By the program, or by a fatal error handler.
  stopped,         // From outside, or for a reason that no recovery would cure.
  interrupted,     // The generation cannot go on, but another could.
  died,            // Some process, or some host with ranks.
  exited_nonzero,  // Some process finalized, and then exited with a status other than 0.
  succeeded,       // Some process finalized, and then exited with 0.
  handles_errors,  // Some process has set an error handler that is not fatal.
  untold_death,    // All processes have ended, and none was told of some death. Nobody votes this.
  struck,          // A signal has killed a process, or a host with processes was lost.
  incurable,       // An abort stands, whatever has struck: the job is in a crash loop, say.
  handed_over,     // A host with processes has left, and the others hold the program's checkpoint.
};

class StatusFlags {
 public:
  StatusFlags() = default;

  void set(StatusFlag flag, bool holds = true) { bits_ |= holds ? bit(flag) : 0; }
  [[nodiscard]] bool has(StatusFlag flag) const { return (bits_ & bit(flag)) != 0; }
  // Adds those of the other's flags that stay true.
  void remember(StatusFlags other) { bits_ |= other.bits_ & ~(bit(StatusFlag::aborted) - 1); }

  // An agreement gives the AND of its votes, which is the OR of their complements.
  [[nodiscard]] std::uint64_t as_flags() const { return ~bits_; }
  [[nodiscard]] static StatusFlags from_flags(std::uint64_t flags) { return StatusFlags(~flags); }

  [[nodiscard]] bool cut_short() const {
    return has(StatusFlag::aborted) || has(StatusFlag::stopped) || has(StatusFlag::interrupted);
  }
  // True if a fault struck, and the program did not handle that and finish.
  [[nodiscard]] bool crashed() const {
    const bool survived = has(StatusFlag::handles_errors) && has(StatusFlag::succeeded);
    return has(StatusFlag::interrupted) || has(StatusFlag::untold_death) ||
           (has(StatusFlag::died) && (has(StatusFlag::aborted) || !survived));
  }

  friend bool operator==(StatusFlags, StatusFlags) = default;

 private:
  explicit StatusFlags(std::uint64_t bits) : bits_(bits) {}
  static std::uint64_t bit(StatusFlag flag) { return std::uint64_t{1} << static_cast<int>(flag); }

  std::uint64_t bits_ = 0;
};

}  // namespace tocsin::protocol
