// The rank's side of write_lane.hpp: writes that pass the seccomp filter without a stop.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstddef>
#include <optional>

namespace tocsin::image {

// Call it once, and only in a rank: any other process is parked by another library, which would not
// find the lanes to drop them. A child that is forked later makes no covered writes.
void enable_covered_writes();

// Does what `write` does, or `pwrite` if there is an offset, and returns the count or a negative
// error number. Empty if the write is not covered, and the caller has to make the ordinary call.
// It is async-signal-safe, and leaves errno alone.
[[nodiscard]] std::optional<long> write_if_covered(int descriptor, const void* bytes,
                                                   std::size_t size, std::optional<off_t> offset);
// The same for `writev`.
[[nodiscard]] std::optional<long> write_pieces_if_covered(int descriptor, const iovec* pieces,
                                                          int count);

// Unmaps the lanes, which must not be in an image. All other threads have to be parked.
void drop_write_lanes();

}  // namespace tocsin::image
