// The root's choice of a layout that outlives the loss of any one rack (journal/racks.md). It takes
// the first of these that does, and for which every node has room:
//
//   Layout                                                 Redundancy, with racks of r of n nodes
//   The usual one, if the racks are small                  As without racks
//   Narrow groups, with two nodes of a rack at most        2 / (2n / r - 2)
//   Copies, if such groups would have under four nodes     2
//
// With none, the usual layout stays, which still outlives any two machines, and the user is told.
#pragma once

#include <string_view>

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// The kind of a log event that is to be printed too.
inline constexpr std::string_view rack_warning = "rack_warning";

// `layout` is the usual one, and is about to follow the step's `encoding`.
void cover_racks(RootStep& step, Layout& layout);

}  // namespace tocsin::checkpoints
