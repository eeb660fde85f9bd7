#pragma once

#include <sys/types.h>

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

// Fills in the image::NameQuery that `thread` has at `address`. Throws Error.
void answer_name_query(pid_t thread, std::uint64_t address, Journals& journals);

}  // namespace tocsin::snapshot::files
