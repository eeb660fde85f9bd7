// Signal-driven input: the process or group that an open file signals, and the signal that it
// sends.
#pragma once

#include <span>

#include "snapshot/image/format.hpp"
#include "snapshot/image/obstacle.hpp"
#include "snapshot/image/old_pids.hpp"

namespace tocsin::image {

// Sets `file.signal_owner`.
[[nodiscard]] MaybeObstacle describe_signal_owner(OpenFile& file);

// For a file that has its old number again. Call it with all signals blocked. It does not allocate.
void restore_signal_owner(const OpenFile& file, std::span<const NewPid> relatives);

}  // namespace tocsin::image
