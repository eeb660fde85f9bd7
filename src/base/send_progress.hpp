#pragma once

#include <cstdint>
#include <optional>

namespace tocsin {

// The sender's side of a TCP connection, from fields of TCP_INFO that the C library's struct lacks.
struct SendProgress {
  std::uint64_t bytes_acknowledged;
  std::uint32_t segment_size;
  // Microseconds, in all, for which the sender has waited for room in the receiver's window.
  std::uint64_t window_limited_us;
  // The receiver's window, in bytes. Kernels before 5.4 do not report it.
  std::optional<std::uint32_t> window;
};

// Empty on failure.
[[nodiscard]] std::optional<SendProgress> send_progress_of(int socket);

// Segments with data, since the connection began.
struct SegmentTotals {
  std::uint32_t sent = 0;  // With those that were sent again.
  std::uint32_t resent = 0;
  std::uint32_t delivered = 0;  // With duplicates, which the receiver reports too.
};

// All are 0 on failure.
[[nodiscard]] SegmentTotals segment_totals_of(int socket);

}  // namespace tocsin
