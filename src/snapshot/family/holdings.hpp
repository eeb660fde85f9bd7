// The descriptors of the files that several members of a family have open. A pool has one for each
// worker and each file, so the tracer lists them in a file of their own, which each member maps.
#pragma once

#include <span>

#include "snapshot/family/exchange.hpp"
#include "snapshot/image/obstacle.hpp"

namespace tocsin::snapshot::family {

// Those of one file are neighbours in the list.
struct Holding {
  static constexpr int unknown = -1;
  static constexpr int of_stream = -2;  // The tracer sorts those of pipes and sockets by itself.

  // A pair of sockets goes by the lower of its two. A pipe or a pair of which the family has only
  // one end has zeros here.
  image::Inode inode;
  pid_t pid = 0;
  int number = 0;
  std::uint32_t file = 0;
  int description = unknown;  // The same for all that share one open file description.
};

// A parked member calls this before it saves itself. It fills in the descriptions that the member
// shares, and sets `shared` for its image::Exclusions. It does not allocate.
[[nodiscard]] image::MaybeObstacle examine_holdings(const Briefing& briefing,
                                                    std::span<const image::Inode>& shared);

}  // namespace tocsin::snapshot::family
