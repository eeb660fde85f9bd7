#include "store/memory/shard.hpp"

#include "store/memory/loan.hpp"

namespace tocsin::store {

bool Shard::check_arrival() {
  return block_checksums.record_rest(bytes()) == info.checksum || is_intact();
}

bool Shard::read_lent(std::uint64_t offset, std::span<std::byte> units) const {
  const bool is_right = loan->read(offset, units) && block_checksums.matches(offset, units);
  if (!is_right) loan->end_keeper();
  return is_right;
}

}  // namespace tocsin::store
