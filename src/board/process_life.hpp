// When this process has lived, and so could have written a file. One that is restored has skipped
// the time since its checkpoint: what was written meanwhile is either undone, or somebody else's.
#pragma once

#include <cstdint>
#include <filesystem>

#include "board/file_ages.hpp"

namespace tocsin::board {

// Call it in a restored process while its other threads are still parked. It allocates nothing.
// The arguments are one moment, by the wall clock and by Clock.
void note_restored(std::int64_t saved_ns, Instant saved_at);

// `Clock::now()`, plus the time for which the run was stored, which file systems' clocks count.
[[nodiscard]] Instant now_with_time_stored();

[[nodiscard]] bool was_written_in_this_life(const std::filesystem::path& file, FileAges& ages);

}  // namespace tocsin::board
