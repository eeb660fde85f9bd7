#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <utility>

namespace tocsin::agent {

// Decides for --replace-slow when the ranks that hold up the job are moved to a spare. They are
// known by the first of them, since that number follows them to their new host.
class SlowHostPolicy {
 public:
  enum class Verdict : std::uint8_t {
    wait,
    move,
    give_up,  // They hold up the job from their new host too, so the work is uneven. Said once.
  };

  // Call it after each checkpoint, with the ranks that the others were waiting for, if any.
  [[nodiscard]] Verdict judge(std::optional<std::uint32_t> slow) {
    // Once may be chance, as when rank 0 has just written a large file.
    if (std::exchange(previous_, slow) != slow) return Verdict::wait;
    if (!slow) moved_.clear();
    if (!slow || uneven_.contains(*slow)) return Verdict::wait;
    if (!moved_.contains(*slow)) return Verdict::move;
    uneven_.insert(*slow);
    return Verdict::give_up;
  }

  void on_moved(std::uint32_t first_rank) {
    moved_.insert(first_rank);
    previous_ = unknown;
  }

 private:
  static constexpr std::uint32_t unknown = UINT32_MAX;

  std::optional<std::uint32_t> previous_ = unknown;
  std::set<std::uint32_t> moved_;  // Since the job was last seen to run evenly.
  std::set<std::uint32_t> uneven_;
};

}  // namespace tocsin::agent
