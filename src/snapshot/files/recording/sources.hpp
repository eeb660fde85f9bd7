// Where a trapped call takes the bytes that it writes. Nothing is read until they are asked for.
#pragma once

#include <sys/uio.h>

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {

// For `write`, `writev` and their relatives. `buffers` are in the process's memory.
[[nodiscard]] change::Source source_in_memory(const Tracee& tracee, std::vector<iovec> buffers);

// For `sendfile`, `splice` and `copy_file_range`, which read from `descriptor`. `offset_address`
// is the call's pointer to the offset there, or zero if it uses the descriptor's own.
[[nodiscard]] change::Source source_in_file(const Tracee& tracee, int descriptor,
                                            std::uint64_t offset_address);

}  // namespace tocsin::snapshot::files
