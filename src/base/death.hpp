#pragma once

#include <array>
#include <cstdint>
#include <tuple>

#include "base/ids.hpp"

namespace tocsin {

// Says that a process had finished its first `count` collectives on `group`.
struct CollectivesDone {
  GroupKey group;
  std::uint32_t count = 0;

  friend bool operator==(const CollectivesDone&, const CollectivesDone&) = default;
  static auto fields(auto& self) { return std::tie(self.group, self.count); }
};

// How far a process had come on the groups that it used last. News of a death can overtake a slow
// rank that is still inside a collective which the dead one finished; this lets it finish too.
using LastWords = std::array<CollectivesDone, 4>;

// The end of a process that had not finalized, as its own agent saw it.
struct Death {
  ProcessId process;
  LastWords last_words{};  // A later report of the same death may withdraw them, never add to them.

  friend bool operator==(const Death&, const Death&) = default;
  static auto fields(auto& self) { return std::tie(self.process, self.last_words); }
};

}  // namespace tocsin
