#pragma once

#include <set>
#include <string>

namespace tocsin::snapshot::family {

// The lines of /proc/locks, each without its number. It has every lock that is held throughout the
// call, whatever other processes do meanwhile. Throws Error.
[[nodiscard]] std::set<std::string> read_host_locks();

}  // namespace tocsin::snapshot::family
