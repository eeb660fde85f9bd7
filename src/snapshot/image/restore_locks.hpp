// Takes an image's file locks again.
#pragma once

#include "snapshot/image/description.hpp"
#include "snapshot/image/lock_lines.hpp"
#include "snapshot/image/script.hpp"

namespace tocsin::image {

// Locks `file`, which is open as `descriptor`. The saved process may still hold the lock, on a host
// that is lost, until the file server gives it up. So this waits, and says so. Throws Error.
void take_locks(const Description& image, const OpenFile& file, int descriptor);
void take_locks(const std::vector<Lock>& locks, const std::string& path, int descriptor);

// Closing any descriptor of a file releases the locks of F_SETLK on it, and a restore closes many.
// So those are taken once more, by steps that come last.
void add_lock_steps(Script& script, const Description& image);
[[nodiscard]] std::uint64_t size_of_lock_steps(const Description& image);

}  // namespace tocsin::image
