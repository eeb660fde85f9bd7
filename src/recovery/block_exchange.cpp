#include "recovery/block_exchange.hpp"

#include "base/error.hpp"

namespace tocsin::recovery {
namespace {

struct BlockHeader {
  IndexEntry entry;
  std::uint64_t size = 0;
  std::uint64_t stored = 0;
  static auto fields(auto& self) { return std::tie(self.entry, self.size, self.stored); }
};

}  // namespace

ShardReaders::ShardReaders(const Communicator& comm) : rank_count_(comm.size()) {
  for (int rank = 0; rank < rank_count_; ++rank)
    ranks_by_node_[comm.members()[rank].node].push_back(rank);
}

int ShardReaders::reader_of(const ShardLocation& shard) const {
  const std::uint32_t number = shard.info.key.number;
  const auto node = shard.node ? ranks_by_node_.find(*shard.node) : ranks_by_node_.end();
  if (node == ranks_by_node_.end()) return static_cast<int>(number % rank_count_);
  return node->second[number % node->second.size()];
}

ReceivedBlocks exchange_blocks(Communicator& comm, const std::map<int, SavedBlocks>& to) {
  std::map<int, std::vector<BlockHeader>> headers;
  std::multimap<int, ByteView> sent;
  for (const auto& [rank, blocks] : to) {
    for (const auto& [id, block] : blocks) {
      headers[rank].push_back({{id, block.extents}, block.size, block.stored.size()});
      if (!block.stored.empty()) sent.emplace(rank, block.stored);
    }
  }
  headers = exchange_items(comm, headers);

  std::uint64_t total = 0;
  for (const auto& [rank, list] : headers) {
    for (const BlockHeader& header : list) total += header.stored;
  }
  ReceivedBlocks received{Mapping::anonymous(total)};
  if (!received.memory && total > 0) throw_system_error("receive a checkpoint");
  std::multimap<int, std::span<std::byte>> pieces;
  std::span<std::byte> room = received.memory.bytes();
  for (auto& [rank, list] : headers) {
    for (auto& [entry, size, stored] : list) {
      const std::span piece = std::exchange(room, room.subspan(stored)).first(stored);
      if (!piece.empty()) pieces.emplace(rank, piece);
      received.blocks[entry.id] = {std::move(entry.extents), piece, size};
    }
  }
  transfer(comm, sent, pieces);
  return received;
}

}  // namespace tocsin::recovery
