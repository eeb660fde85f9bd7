#include "store/part.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "store/checksum.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

constexpr std::array<char, 8> format{'T', 'O', 'C', 'S', 'I', 'N', 'P', '1'};

static_assert(std::endian::native == std::endian::little);
struct Preamble {
  std::array<char, 8> format;
  std::uint64_t index_size;
  std::uint64_t index_checksum;
};

struct Index {
  struct Entry {
    BlockId id = 0;
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
    static auto fields(auto& self) { return std::tie(self.id, self.size, self.checksum); }
  };

  PartKey key;
  NodeId home{};
  std::vector<Entry> entries;  // In the order of the blocks.
  static auto fields(auto& self) { return std::tie(self.key, self.home, self.entries); }
};

bool all_intact(const DecodedPart& part) {
  return std::ranges::all_of(part.blocks, [](const auto& block) { return block.second.intact(); });
}

std::vector<Run> runs_of(const DecodedPart& part) {
  std::vector<Run> runs;
  for (const auto& [id, block] : part.blocks) {
    if (runs.empty() || runs.back().last + 1 != id) runs.push_back({.first = id});
    runs.back().last = id;
  }
  return runs;
}

}  // namespace

bool SavedBlock::intact() const { return store::checksum(bytes) == checksum; }

Descriptor encode_part(const PartKey& key, NodeId home, const Blocks& blocks) {
  Index index{.key = key, .home = home};
  for (const auto& [id, bytes] : blocks) {
    index.entries.push_back({.id = id, .size = bytes.size(), .checksum = checksum(bytes)});
  }
  const Bytes encoded = wire::encode(index);
  const Preamble preamble{format, encoded.size(), checksum(encoded)};

  std::vector<ByteView> pieces{std::as_bytes(std::span(&preamble, 1)), encoded};
  for (const auto& [id, bytes] : blocks) pieces.emplace_back(bytes);
  Descriptor file = make_memory_file();
  append(file.get(), pieces, "copy the protected blocks into a checkpoint");
  seal(file.get());
  return file;
}

std::optional<DecodedPart> decode_part(ByteView bytes) {
  Preamble preamble{};
  if (bytes.size() < sizeof preamble) return std::nullopt;
  std::memcpy(&preamble, bytes.data(), sizeof preamble);
  bytes = bytes.subspan(sizeof preamble);
  if (preamble.format != format || preamble.index_size > bytes.size()) return std::nullopt;

  const ByteView encoded = bytes.first(preamble.index_size);
  bytes = bytes.subspan(encoded.size());
  if (checksum(encoded) != preamble.index_checksum) return std::nullopt;
  const auto index = wire::decode<Index>(encoded);
  if (!index || index->key.number >= index->key.version.part_count ||
      index->key.version.part_count > part_count_max) {
    return std::nullopt;
  }

  DecodedPart part{.key = index->key, .home = index->home};
  for (const auto& [id, size, sum] : index->entries) {
    if (size > bytes.size()) return std::nullopt;
    if (!part.blocks.emplace(id, SavedBlock{bytes.first(size), sum}).second) return std::nullopt;
    bytes = bytes.subspan(size);
  }
  if (!bytes.empty()) return std::nullopt;
  return part;
}

PartPointer open_part(Descriptor file, Check check) {
  const Mapping mapping = map_sealed(file.get());
  const auto decoded = decode_part(mapping.bytes());
  if (!decoded || (check == Check::everything && !all_intact(*decoded))) return nullptr;
  return std::make_shared<Part>(
      Part{decoded->key, decoded->home, runs_of(*decoded), std::move(file)});
}

bool is_intact(const Part& part) {
  const Mapping mapping = map_sealed(part.file.get());
  const auto decoded = decode_part(mapping.bytes());
  return decoded && decoded->key == part.key && all_intact(*decoded);
}

}  // namespace tocsin::store
