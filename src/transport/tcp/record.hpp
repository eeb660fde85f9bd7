// How frames lie in a TCP stream. All nodes of a job share a byte order.
#pragma once

#include <cstddef>
#include <cstdint>

#include "transport/link.hpp"

namespace tocsin::transport {

enum class RecordKind : std::uint32_t {
  receipt,  // No frame: it is sent for the sake of `received`.
  sent,
  lent,
  last_lent,  // Its sender is waiting for a receipt to let go of a buffer.
};

// Comes before each payload.
struct Preamble {
  RecordKind kind = RecordKind::receipt;
  std::uint32_t size = 0;
  // Both count records over the life of the link, whatever connection carried them, and wrap.
  std::uint32_t number = 0;
  std::uint32_t received = 0;
  Header header{};
};

inline constexpr std::size_t lent_record_max = std::size_t{1} << 20;

// What a record counts for against a window: roughly the memory that it takes until its receipt.
[[nodiscard]] constexpr std::size_t weight_of(const Preamble& preamble) {
  return preamble.size + 128;
}

}  // namespace tocsin::transport
