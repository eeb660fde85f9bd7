// The wire format between two checkpoint servers: numbered frames of a header, a message and a
// payload one way, and acknowledgements the other. Every part has a checksum, which is compared
// before the part is used.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "store/streams/block_pool.hpp"
#include "store/streams/payload.hpp"

namespace tocsin::store {

struct FrameHeader {
  std::uint64_t number = 0;
  std::uint32_t message_size = 0;
  std::uint32_t payload_size = 0;
  std::uint64_t message_checksum = 0;
  std::uint64_t payload_offset = 0;  // For BlockChecksums::combined, which gives the next.
  std::uint64_t payload_checksum = 0;
  std::uint64_t own_checksum = 0;  // Of the fields above.
};

struct Acknowledgement {
  std::uint64_t frame_count = 0;
  std::uint64_t own_checksum = 0;

  [[nodiscard]] static Acknowledgement of(std::uint64_t frame_count);
  [[nodiscard]] bool is_intact() const { return own_checksum == of(frame_count).own_checksum; }
};

// Returns all of a frame but its payload. Throws Error if the message is too long.
[[nodiscard]] Bytes encode_frame(std::uint64_t number, ByteView message, const Payload& payload);

// Parses the frames of one connection. The caller reads straight into it, which saves a copy.
class FrameDecoder {
 public:
  struct Frame {
    std::uint64_t number = 0;
    Bytes message;
    Bytes payload;
  };

  explicit FrameDecoder(BlockPool& blocks) : blocks_(&blocks) {}

  // Where the next bytes of the connection belong. Never empty.
  [[nodiscard]] std::span<std::byte> space();
  // That many have been put there. Returns the frame that they complete, if it is intact.
  [[nodiscard]] std::optional<Frame> fill(std::size_t size);
  [[nodiscard]] bool is_between_frames() const { return filled_ == 0; }
  // If so, the rest of the connection cannot be parsed.
  [[nodiscard]] bool is_corrupt() const { return is_corrupt_; }

 private:
  BlockPool* blocks_;
  FrameHeader header_;
  Frame frame_;
  std::size_t filled_ = 0;  // Of the whole frame.
  bool is_corrupt_ = false;
};

}  // namespace tocsin::store
