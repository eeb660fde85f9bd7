#include "store/streams/frames.hpp"

#include <fmt/format.h>

#include "base/copy_bytes.hpp"
#include "base/error.hpp"

namespace tocsin::store {
namespace {

constexpr std::size_t message_size_max = 1 << 28;

std::uint64_t own_checksum_of(const FrameHeader& header) {
  return checksum(bytes_of(header).first(offsetof(FrameHeader, own_checksum)));
}

}  // namespace

Acknowledgement Acknowledgement::of(std::uint64_t frame_count) {
  return {frame_count, checksum(bytes_of(frame_count))};
}

Bytes encode_frame(std::uint64_t number, ByteView message, const Payload& payload) {
  if (message.size() > message_size_max) {
    throw Error(fmt::format("the index of a checkpoint has {} bytes, and at most {} can be sent",
                            message.size(), message_size_max));
  }
  FrameHeader header{number, static_cast<std::uint32_t>(message.size()),
                     static_cast<std::uint32_t>(size_of(payload)), checksum(message)};
  if (const auto* stored = std::get_if<StoredBlock>(&payload)) {
    header.payload_offset = stored->offset;
    header.payload_checksum = stored->checksum;
  } else {
    header.payload_checksum = BlockChecksums::compute_combined(0, std::get<Bytes>(payload));
  }
  header.own_checksum = own_checksum_of(header);
  Bytes frame(sizeof header + message.size());
  copy_bytes(bytes_of(header), frame.data());
  copy_bytes(message, frame.data() + sizeof header);
  return frame;
}

std::span<std::byte> FrameDecoder::space() {
  if (filled_ < sizeof header_) {
    return std::as_writable_bytes(std::span(&header_, 1)).subspan(filled_);
  }
  const std::size_t offset = filled_ - sizeof header_;
  return offset < frame_.message.size()
             ? std::span(frame_.message).subspan(offset)
             : std::span(frame_.payload).subspan(offset - frame_.message.size());
}

std::optional<FrameDecoder::Frame> FrameDecoder::fill(std::size_t size) {
  filled_ += size;
  if (filled_ < sizeof header_) return std::nullopt;
  if (filled_ == sizeof header_) {
    is_corrupt_ = header_.own_checksum != own_checksum_of(header_) ||
                  header_.message_size > message_size_max || header_.payload_size > block_size;
    if (is_corrupt_) return std::nullopt;
    frame_ = {header_.number, Bytes(header_.message_size), blocks_->take(header_.payload_size)};
  }
  if (filled_ < sizeof header_ + frame_.message.size() + frame_.payload.size()) return std::nullopt;

  filled_ = 0;
  is_corrupt_ = checksum(frame_.message) != header_.message_checksum ||
                BlockChecksums::compute_combined(header_.payload_offset, frame_.payload) !=
                    header_.payload_checksum;
  return is_corrupt_ ? std::nullopt : std::optional(std::exchange(frame_, {}));
}

}  // namespace tocsin::store
