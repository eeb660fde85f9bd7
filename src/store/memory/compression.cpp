#include "store/memory/compression.hpp"

#include <lz4.h>

#include <algorithm>
#include <optional>

#include "base/stream_input.hpp"

namespace tocsin::store {
namespace {

// A compressed shard is a series of chunks, each a length and an LZ4 block.
using ChunkLength = std::uint32_t;
constexpr std::size_t chunk_size = 256 << 10;
constexpr std::size_t chunk_bound = sizeof(ChunkLength) + LZ4_COMPRESSBOUND(chunk_size);

constexpr std::uint64_t original_size_min = 16 << 20;
// At a worse ratio, keeping both forms would take more memory than the smaller parity saves.
constexpr std::uint64_t ratio_min = 5;
constexpr std::size_t sample_count = 32;
constexpr std::size_t sample_size = 16 << 10;

// `target` must have room for `chunk_bound` bytes. Returns how many it used.
std::size_t compress_chunk(ByteView chunk, std::byte* target) {
  const ChunkLength length = ::LZ4_compress_default(
      reinterpret_cast<const char*>(chunk.data()), reinterpret_cast<char*>(target + sizeof length),
      static_cast<int>(chunk.size()), chunk_bound - sizeof length);
  copy_bytes(bytes_of(length), target);
  return sizeof length + length;
}

std::uint64_t estimate_compressed_size(ByteView original) {
  Bytes scratch(chunk_bound);
  std::uint64_t total = 0;
  for (std::size_t sample = 0; sample < sample_count; ++sample) {
    total += compress_chunk(original.subspan(original.size() / sample_count * sample, sample_size),
                            scratch.data());
  }
  return original.size() / (sample_count * sample_size) * total;
}

// Empty if it does not fit.
std::optional<std::uint64_t> compress(ByteView original, Buffer& target) {
  std::uint64_t size = 0;
  while (!original.empty()) {
    if (target.bytes().size() - size < chunk_bound) return std::nullopt;
    target.fill(size, chunk_bound, [&](std::uint64_t, std::span<std::byte> piece) {
      size += compress_chunk(take_front(original, chunk_size), piece.data());
    });
  }
  return size;
}

}  // namespace

void compress_if_worthwhile(Shard& shard, const BufferPool& buffers) {
  const ByteView original = shard.bytes();
  if (original.size() < original_size_min) return;
  const std::uint64_t estimate = estimate_compressed_size(original);
  if (estimate > original.size() / ratio_min) return;
  BufferPointer buffer;
  try {
    // The sample may have missed a part that does not compress.
    buffer = buffers.take(estimate + original.size() / 16);
  } catch (const NoRoom&) {
    return;
  }
  const auto size = compress(original, *buffer);
  if (!size) return;
  shard.info.original = {shard.info.size, shard.info.checksum};
  shard.original = std::exchange(shard.buffer, std::move(buffer));
  shard.info.size = *size;
  shard.info.checksum = shard.block_checksums.record_all(shard.bytes());
}

void expand(Shard& shard, const BufferPool& buffers) {
  if (!shard.info.original || shard.original) return;
  const std::uint64_t size = shard.info.original->size;
  // The process that will read it may not have its own memory yet.
  shard.original = buffers.take_for_restore(size, size);
  ByteView input = shard.bytes();
  for (std::uint64_t offset = 0; offset < size; offset += chunk_size) {
    Partial<ChunkLength> length;
    if (!length.fill_from(input)) return;
    const ByteView block = take_front(input, std::min<std::size_t>(length.value, chunk_bound));
    const auto decompress = [&](std::uint64_t, std::span<std::byte> chunk) {
      ::LZ4_decompress_safe(reinterpret_cast<const char*>(block.data()),
                            reinterpret_cast<char*>(chunk.data()), static_cast<int>(block.size()),
                            static_cast<int>(chunk.size()));
    };
    shard.original->fill(offset, std::min<std::uint64_t>(chunk_size, size - offset), decompress);
  }
}

}  // namespace tocsin::store
