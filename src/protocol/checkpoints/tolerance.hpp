// What a layout can lose, in the terms in which hosts fail.
#pragma once

#include <cstddef>
#include <set>

#include "protocol/checkpoints/layout.hpp"

namespace tocsin::checkpoints {

// Each of these may be lost by itself. They are lower bounds, since a node counts even if it is a
// spare, or its shards have been rebuilt. ParitySets::can_restore is exact for a given set of
// nodes.
struct Tolerance {
  std::size_t machines = 0;             // Any so many.
  std::size_t neighbours = 0;           // Any so many machines in a row, up to half of them.
  std::set<std::size_t> exposed_racks;  // Of the layout's racks, any one but these.
};

// The nodes that do not `remain` are lost already.
[[nodiscard]] Tolerance tolerance_of(const Layout& layout, const NodePredicate& remains);

}  // namespace tocsin::checkpoints
