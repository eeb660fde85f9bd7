// When this process has lived, and so could have written a file. One that is restored has skipped
// the time since its checkpoint: what was written meanwhile is either undone, or somebody else's.
#pragma once

#include <cstdint>
#include <filesystem>

#include "board/file_ages.hpp"

namespace tocsin::board {

// Call it in a restored process while its other threads are still parked. It allocates nothing.
void note_restored(std::int64_t saved_ns);

[[nodiscard]] bool was_written_in_this_life(const std::filesystem::path& file, FileAges& ages);

}  // namespace tocsin::board
