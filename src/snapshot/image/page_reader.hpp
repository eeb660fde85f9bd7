#pragma once

#include <optional>
#include <span>

#include "base/mapping.hpp"
#include "snapshot/image/description.hpp"
#include "snapshot/image/image.hpp"

namespace tocsin::image {

// Reads an image's file, or a still segment. It is fastest from front to back.
class Input {
 public:
  explicit Input(int file);

  static constexpr std::size_t size_max = 256 << 10;
  // The bytes last until the next call. Empty if they cannot be read.
  [[nodiscard]] std::optional<ByteView> read(std::uint64_t offset, std::size_t size);

 private:
  void move_window(std::uint64_t offset);

  int file_;
  std::uint64_t mappable_size_ = 0;
  std::uint64_t window_offset_ = 0;
  ByteView window_;  // One of the next two.
  Mapping mapping_;
  Bytes copy_;
};

// Fills `pages` with a block. False if `packed` is not that block.
[[nodiscard]] bool unpack_block(const Description& image, const Block& block, ByteView packed,
                                std::span<std::byte> pages);

// Gives an image's pages by their addresses, however they are stored.
class PageReader {
 public:
  PageReader(const Description& image, Source source)
      : image_(image), image_input_(source.image), still_input_(source.still) {}

  // The saved bytes from `address` on, up to the end of a block. They last until the next call.
  // Empty if the image lacks that page. Throws Error if it is damaged.
  [[nodiscard]] ByteView read(std::uint64_t address);

 private:
  const Description& image_;
  Input image_input_;
  Input still_input_;
  Range unpacked_range_;
  Bytes unpacked_ = Bytes(Block::size_max);
};

}  // namespace tocsin::image
