// A node that has joined is in the store's view at once, but has no part in a rollback that is
// already under way. Such an onlooker reads its disk and records the history, like any node. It
// undoes no files, so it can neither give nor withhold consent (History::needs_consent).
#pragma once

#include <cstdint>
#include <limits>

namespace tocsin::checkpoints {

// An onlooker's DiskReport::history_accepted. It is above every revision, so that the minimum over
// all nodes is that of the others.
inline constexpr std::uint32_t abstention = std::numeric_limits<std::uint32_t>::max();

}  // namespace tocsin::checkpoints
