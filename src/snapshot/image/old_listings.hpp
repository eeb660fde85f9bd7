// Lets a restored process finish reading the folders that it was in the midst of.
//
// A position in a folder does not outlast an undo: the entries that it puts back go to other
// places, and a folder that it makes anew has another order. So the rest of each listing is read
// ahead into the process's own memory as it is saved, and after a restore getdents64 is answered
// from there (diversion.hpp), until the program rewinds the descriptor or closes it.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

// A save calls the first, then the second for each open folder, and the third if it got through
// them.
void begin_listings();
[[nodiscard]] MaybeObstacle note_listing(int folder);
void end_listings();

// In a restored process, once its descriptors are in place.
void renew_old_listings();
[[nodiscard]] bool has_old_listings();

// The result of getdents64, or empty if the kernel is to give it.
[[nodiscard]] std::optional<long> read_old_listing(int folder, std::span<std::byte> out);
// Rewrites that result in place, as the older getdents has it.
void convert_to_getdents(std::span<std::byte> entries);

}  // namespace tocsin::image
