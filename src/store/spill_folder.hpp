#pragma once

#include <optional>
#include <string>

namespace tocsin::store {

// The first of $TMPDIR, /var/tmp and /tmp that can be written, and is on a disk of this machine.
// A tmpfs is memory under another name, and a file server may stall.
[[nodiscard]] std::optional<std::string> find_spill_folder();

}  // namespace tocsin::store
