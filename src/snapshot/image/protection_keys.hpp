// Memory protection keys (pkeys(7)). A process owns a set of keys, each mapping has one of them,
// and each thread has its rights for them in a register. That of a parked thread is in its signal
// frame.
#pragma once

#include <cstdint>

namespace tocsin::image {

// A bit for each key that the process has allocated. Key 0, which all have, is left out.
[[nodiscard]] std::uint64_t allocated_keys();
// Gives a new process just those keys, and the calling thread all rights for them. Throws Error.
void allocate_keys(std::uint64_t keys);

// With these rights, a thread can read all memory whatever its key.
inline constexpr std::uint32_t all_key_rights = 0;
// For the calling thread. Returns the old rights. It does nothing on a processor without keys.
std::uint32_t set_key_rights(std::uint32_t rights);

}  // namespace tocsin::image
