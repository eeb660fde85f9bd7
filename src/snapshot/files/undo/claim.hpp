#pragma once

#include <string>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// Makes an entry at `path`, on the disk of `journal`. Of all the calls with that path, on any host,
// only one returns true. Throws Error.
[[nodiscard]] bool try_to_claim(const Journal& journal, const std::string& path);

}  // namespace tocsin::snapshot::files
