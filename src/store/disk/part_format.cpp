#include "store/disk/part_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/copy_bytes.hpp"

namespace tocsin::store {
namespace {

constexpr FormatName format{'T', 'O', 'C', 'S', 'I', 'N', 'P', '7'};
constexpr FormatName format_5{'T', 'O', 'C', 'S', 'I', 'N', 'P', '5'};
constexpr FormatName format_3{'T', 'O', 'C', 'S', 'I', 'N', 'P', '3'};
constexpr std::uint64_t index_size_max = 1 << 30;

static_assert(std::endian::native == std::endian::little);
struct PartHeader {
  FormatName format;
  std::uint64_t index_size;
  std::uint64_t index_checksum;
};
static_assert(sizeof(PartHeader) == index_offset);

struct PartIndex {
  Flush flush;
  Seat seat;
  std::vector<BlockChecksums> units;
  static auto fields(auto& self) { return std::tie(self.flush, self.seat, self.units); }
};

// Release 0.3 wrote this. Its layouts have no racks.
struct PartIndex5 : PartIndex {
  static auto fields(auto& self) {
    auto& layout = self.seat.layout;
    return std::tie(self.flush, layout.id, layout.node_count, layout.without_parity,
                    layout.is_coded, layout.owners, layout.machines, layout.has_wide_groups,
                    layout.has_newcomers, self.seat.node, self.seat.manifests, self.seat.parity);
  }
};

// Release 0.2 wrote this. Its layouts have no `machines`, and so count each node as one.
struct PartIndex3 : PartIndex {
  static auto fields(auto& self) {
    auto& layout = self.seat.layout;
    return std::tie(self.flush, layout.id, layout.node_count, layout.without_parity,
                    layout.is_coded, layout.owners, self.seat.node, self.seat.manifests,
                    self.seat.parity);
  }
};

std::optional<PartIndex> decode_index(const FormatName& name, ByteView encoded) {
  if (name == format_3) return wire::decode<PartIndex3>(encoded);
  if (name == format_5) return wire::decode<PartIndex5>(encoded);
  return wire::decode<PartIndex>(encoded);
}

bool describes(const PartIndex& index, const Flush& flush, NodeId node) {
  const Manifest* own = index.seat.manifest_of(node);
  return index.flush == flush && index.seat.node == node && own != nullptr &&
         index.seat.layout.version() == flush.version && index.seat.layout.is_valid() &&
         std::ranges::all_of(own->shards, [&](const ShardInfo& info) {
           return info.key.version == flush.version && info.key.number < flush.version.shard_count;
         });
}

// Returns the index, and the offset of the first shard.
std::pair<PartIndex, std::uint64_t> read_head(const ReadAt& read_at, const Flush& flush,
                                              NodeId node) {
  FormatName name{};
  read_at(0, std::as_writable_bytes(std::span(name)));
  if (name != format && name != format_5 && name != format_3)
    throw Error("it is damaged, or from another version of Tocsin");
  const Bytes encoded = read_index(read_at);
  std::optional<PartIndex> index = decode_index(name, encoded);
  if (!index) throw Error("its index is damaged");
  if (!describes(*index, flush, node)) throw Error("it belongs to another checkpoint");
  return {std::move(*index), index_offset + encoded.size()};
}

}  // namespace

Bytes read_index(const ReadAt& read_at) {
  PartHeader header{};
  read_at(0, std::as_writable_bytes(std::span(&header, 1)));
  if (header.index_size > index_size_max) throw Error("its index is damaged");
  // The last byte first, so that a damaged size allocates nothing.
  std::array<std::byte, 1> last{};
  read_at(sizeof header + header.index_size - 1, last);
  Bytes encoded(header.index_size);
  read_at(sizeof header, encoded);
  if (checksum(encoded) != header.index_checksum) throw Error("its index is damaged");
  return encoded;
}

Bytes encode_part_head(const Flush& flush, const Seat& seat, std::vector<BlockChecksums> units) {
  const Bytes index = wire::encode(PartIndex{flush, seat, std::move(units)});
  if (index.size() > index_size_max) throw Error("the index of the checkpoint is over 1 GiB");
  const PartHeader header{format, index.size(), checksum(index)};
  Bytes head(sizeof header + index.size());
  copy_bytes(bytes_of(header), head.data());
  copy_bytes(index, head.data() + sizeof header);
  return head;
}

void verify_part(const ReadAt& read_at, const Flush& flush, NodeId node) {
  constexpr std::uint64_t step_size = 4 << 20;
  const auto [index, head_size] = read_head(read_at, flush, node);
  const Seat& seat = index.seat;
  std::uint64_t offset = head_size;
  Bytes step;
  const auto verify_piece = [&](std::uint64_t size, std::uint64_t expected) {
    RunningShardChecksum sum;
    RunningChecksum plain_sum;  // See has_shard_checksum.
    for (; size > 0; size -= step.size(), offset += step.size()) {
      step.resize(std::min(size, step_size));
      read_at(offset, step);
      sum.add(step);
      plain_sum.add(step);
    }
    if (sum.finish() != expected && plain_sum.finish() != expected) throw Error("it is damaged");
  };
  for (const ShardInfo& info : seat.manifest_of(node)->shards)
    verify_piece(info.size, info.checksum);
  for (const Parity& parity : seat.parity) verify_piece(parity.size, parity.checksum);
}

std::optional<Seat> PartReader::read(const Flush& flush, NodeId node) const {
  PartIndex index;
  Seat& seat = index.seat;
  std::uint64_t offset = 0;
  try {
    std::tie(index, offset) = read_head(read_at, flush, node);
  } catch (const Error& error) {
    on_damage(error.what());
    return std::nullopt;
  }
  if (!with_parity) seat.parity.clear();
  const Manifest& own = *seat.manifest_of(node);
  std::uint64_t wanted = 0;
  for (const ShardInfo& info : own.shards)
    wanted += contains(skipped, info.key.number) ? 0 : info.size;
  for (const Parity& parity : seat.parity) wanted += parity.size;
  on_size(wanted);

  std::size_t piece_number = 0;
  bool is_intact = false;
  // The processes that will read the shards may not have their own memory yet.
  const auto read_piece = [&](const ShardInfo& info, const std::string& name) {
    Shard read{info, buffers.take_for_restore(info.size, own.column_size())};
    try {
      read.buffer->fill(0, info.size,
                        [&](std::uint64_t done, auto piece) { read_at(offset + done, piece); });
      read.block_checksums = BlockChecksums(info.size);
      is_intact = read.check_arrival();
      if (is_intact) return read;
      on_damage(name + " is damaged");
      if (!with_parity || piece_number >= index.units.size()) return Shard();
      read.block_checksums = std::move(index.units[piece_number]);
      seat.has_damage = true;
      return read;
    } catch (const Error& error) {
      on_damage(fmt::format("{}: {}", name, error.what()));
    }
    return Shard();
  };
  for (const ShardInfo& info : own.shards) {
    if (!contains(skipped, info.key.number)) {
      Shard shard = read_piece(info, fmt::format("shard {}", info.key.number));
      if (shard.buffer)
        is_intact ? on_shard(std::move(shard)) : seat.damaged_shards.push_back(std::move(shard));
    }
    ++piece_number;
    offset += info.size;
  }
  for (Parity& parity : seat.parity) {
    Shard piece = read_piece({.size = parity.size, .checksum = parity.checksum},
                             fmt::format("parity {}", parity.set));
    parity.buffer = std::move(piece.buffer);
    if (!is_intact) parity.block_checksums = std::move(piece.block_checksums);
    ++piece_number;
    offset += parity.size;
  }
  std::erase_if(seat.parity, [](const Parity& parity) { return !parity.buffer; });
  return seat;
}

}  // namespace tocsin::store
