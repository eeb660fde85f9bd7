#pragma once

#include <sys/types.h>

#include <vector>

#include "snapshot/files/recording/held_file.hpp"

namespace tocsin::snapshot::files {

// Adds what a restore of `process` would have to find by its path.
void add_files_held_by(pid_t process, NodeId node, std::vector<HeldFile>& held);

}  // namespace tocsin::snapshot::files
