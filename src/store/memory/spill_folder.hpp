#pragma once

#include <string>

#include "store/settings.hpp"

namespace tocsin::store {

// What --checkpoint-spill names, or else the first of $TMPDIR, /var/tmp and /tmp that can be
// written, and is on a disk of this machine. A tmpfs is memory under another name, and a file
// server may stall. Empty if there is none.
[[nodiscard]] std::string choose_spill_folder(const RoomSettings& settings);

}  // namespace tocsin::store
