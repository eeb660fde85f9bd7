#include "store/memory/shard.hpp"

#include "store/memory/loan.hpp"

namespace tocsin::store {

void Shard::hash() {
  const auto read_at = [this](std::uint64_t offset, std::span<std::byte> piece) {
    if (loan) return loan->read(offset, piece);
    copy_bytes(bytes().subspan(offset, piece.size()), piece.data());
    return true;
  };
  block_checksums = BlockChecksums(info.size);
  if (info.image().has_unit_table()) block_checksums.adopt_table(info.size, read_at);
  if (loan && !block_checksums.read_rest(info.size, read_at)) loan = nullptr;
  info.checksum = buffer ? block_checksums.record_rest(bytes()) : block_checksums.whole();
}

bool Shard::check_arrival() {
  return block_checksums.record_rest(bytes()) == info.checksum || is_intact();
}

bool Shard::read_lent(std::uint64_t offset, std::span<std::byte> units) const {
  const bool is_right = loan->read(offset, units) && block_checksums.matches(offset, units);
  if (!is_right) loan->end_keeper();
  return is_right;
}

}  // namespace tocsin::store
