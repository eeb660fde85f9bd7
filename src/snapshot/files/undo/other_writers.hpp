#pragma once

#include <sys/types.h>

#include <map>
#include <string>

namespace tocsin::snapshot::files {

// The files that processes outside any protected job have open for writing, each with one such
// process. Only this host's can be seen, and only this user's.
[[nodiscard]] std::map<std::string, pid_t> find_other_writers();

}  // namespace tocsin::snapshot::files
