// The wire format of a TCP link: each frame is one record. All nodes of a job share a byte order.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/checksum.hpp"
#include "base/copy_bytes.hpp"
#include "transport/link.hpp"

namespace tocsin::transport {

enum class RecordKind : std::uint32_t {
  ack,  // Carries no frame, only `received`.
  copied,
  zero_copy,
  last_zero_copy,  // Ends a buffer, which the sender cannot reuse until this is acknowledged.
};

// Comes before each payload.
struct RecordHeader {
  RecordKind kind = RecordKind::ack;
  std::uint32_t size = 0;
  // The sequence number and the cumulative acknowledgement. Both count records over the life of the
  // link, across connections, and wrap.
  std::uint32_t number = 0;
  std::uint32_t received = 0;
  FrameHeader frame{};
  // Both are 0 under `--checksums off`. The header has its own, so that a wrong size or a wrong
  // frame is caught before it decides where any byte of the payload goes.
  std::uint64_t payload_checksum = 0;
  std::uint64_t header_checksum = 0;

  [[nodiscard]] std::uint64_t compute_header_checksum() const {
    return checksum(bytes_of(*this).first(offsetof(RecordHeader, header_checksum)));
  }
};

inline constexpr std::size_t zero_copy_record_max = std::size_t{1} << 20;

}  // namespace tocsin::transport
