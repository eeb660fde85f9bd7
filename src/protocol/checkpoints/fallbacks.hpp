// Decides which older checkpoints of a protected job stay on disk beside the newest.
//
// A checkpoint may have caught the job in a hang, and a rank that spins looks like one that
// computes. Only later events can tell: a process has "outlived" a checkpoint once it has begun
// another MPI operation, which proves that it was not yet stuck. Until then the checkpoint may be
// useless, so an older one is kept as a fallback. There are at most three:
//
//   the newest that every process has outlived   for a hang of some ranks, while others go on
//   the one after that                           it succeeds the first once the slowest process
//                                                has outlived it, however many come meanwhile
//   the newest that some process has outlived    for a hang of the whole job
//
// In a job whose ranks all communicate, that leaves only the flush before the newest. So does
// a job that has run out of room, for as long as some process goes on. See
// journal/fallback-checkpoints.md.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "protocol/checkpoints/version.hpp"

namespace tocsin::checkpoints {

struct Watermarks;

struct Fallbacks {
  // These two order the root's decisions: History::revision, and when the latest flush began.
  std::uint32_t revision = 0;
  Stamp decided = 0;
  std::vector<Flush> flushes;  // Oldest first.

  friend auto operator<=>(const Fallbacks&, const Fallbacks&) = default;
  static auto fields(auto& self) { return std::tie(self.revision, self.decided, self.flushes); }
};

// The flushes that are to stay when `watermarks.flushing`, which has just begun, is on disk.
[[nodiscard]] Fallbacks choose_fallbacks(const Watermarks& watermarks);

}  // namespace tocsin::checkpoints
