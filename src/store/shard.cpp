#include "store/shard.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "base/checksum.hpp"
#include "base/stream_input.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

constexpr std::array<char, 8> format{'T', 'O', 'C', 'S', 'I', 'N', 'P', '1'};

static_assert(std::endian::native == std::endian::little);
struct ShardHeader {
  std::array<char, 8> format;
  std::uint64_t index_size;
  std::uint64_t index_checksum;
};

struct ShardIndex {
  struct Entry {
    BlockId id = 0;
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
    static auto fields(auto& self) { return std::tie(self.id, self.size, self.checksum); }
  };

  ShardKey key;
  NodeId home{};
  std::vector<Entry> entries;  // In the order of the blocks.
  static auto fields(auto& self) { return std::tie(self.key, self.home, self.entries); }
};

bool all_intact(const DecodedShard& shard) {
  return std::ranges::all_of(shard.blocks, [](const auto& block) { return block.second.intact(); });
}

std::vector<BlockRange> block_ranges_of(const DecodedShard& shard) {
  std::vector<BlockRange> ranges;
  for (const auto& [id, block] : shard.blocks) {
    if (ranges.empty() || ranges.back().last + 1 != id) ranges.push_back({.first = id});
    ranges.back().last = id;
  }
  return ranges;
}

}  // namespace

bool SavedBlock::intact() const { return tocsin::checksum(bytes) == checksum; }

Descriptor encode_shard(const ShardKey& key, NodeId home, const BlockMap& blocks) {
  ShardIndex index{.key = key, .home = home};
  for (const auto& [id, bytes] : blocks) {
    index.entries.push_back({.id = id, .size = bytes.size(), .checksum = checksum(bytes)});
  }
  const Bytes encoded = wire::encode(index);
  const ShardHeader header{format, encoded.size(), checksum(encoded)};

  std::vector<ByteView> pieces{bytes_of(header), encoded};
  for (const auto& [id, bytes] : blocks) pieces.emplace_back(bytes);
  Descriptor file = make_memory_file();
  append(file.get(), pieces, "copy the protected blocks into a checkpoint");
  seal(file.get());
  return file;
}

std::optional<DecodedShard> decode_shard(ByteView bytes) {
  Partial<ShardHeader> front;
  if (!front.fill_from(bytes)) return std::nullopt;
  const ShardHeader& header = front.value;
  if (header.format != format || header.index_size > bytes.size()) return std::nullopt;

  const ByteView encoded = take_front(bytes, header.index_size);
  if (checksum(encoded) != header.index_checksum) return std::nullopt;
  const auto index = wire::decode<ShardIndex>(encoded);
  if (!index || index->key.number >= index->key.version.shard_count ||
      index->key.version.shard_count > shard_count_max) {
    return std::nullopt;
  }

  DecodedShard shard{.key = index->key, .home = index->home};
  for (const auto& [id, size, sum] : index->entries) {
    const SavedBlock block{take_front(bytes, size), sum};
    if (block.bytes.size() < size || !shard.blocks.emplace(id, block).second) return std::nullopt;
  }
  if (!bytes.empty()) return std::nullopt;
  return shard;
}

ShardPointer open_shard(Descriptor file, Verification check) {
  const Mapping mapping = map_sealed(file.get());
  const auto decoded = decode_shard(mapping.bytes());
  if (!decoded || (check == Verification::everything && !all_intact(*decoded))) return nullptr;
  return std::make_shared<Shard>(
      Shard{decoded->key, decoded->home, block_ranges_of(*decoded), std::move(file)});
}

bool is_intact(const Shard& shard) {
  const Mapping mapping = map_sealed(shard.file.get());
  const auto decoded = decode_shard(mapping.bytes());
  return decoded && decoded->key == shard.key && all_intact(*decoded);
}

}  // namespace tocsin::store
