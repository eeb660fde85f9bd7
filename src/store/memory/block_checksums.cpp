#include "store/memory/block_checksums.hpp"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/stream_input.hpp"

namespace tocsin::store {

bool BlockChecksums::record(std::uint64_t offset, ByteView piece) {
  for (std::size_t index = offset / unit; !piece.empty(); ++index) {
    std::uint64_t unrecorded = 0;
    if (!std::atomic_ref(sums_[index])
             .compare_exchange_strong(unrecorded, unit_checksum(take_front(piece, unit))))
      return false;
  }
  return true;
}

void BlockChecksums::overwrite(std::uint64_t offset, ByteView piece) {
  while (!piece.empty()) {
    const ByteView part = take_front(piece, unit - offset % unit);
    std::atomic_ref<std::uint64_t>(sums_[offset / unit])
        .store(part.size() == unit ? unit_checksum(part) : 0);
    offset += part.size();
  }
}

void BlockChecksums::adopt_table(std::uint64_t size, const ReadAt& read_at) {
  UnitTable table;
  if (size < unit || !read_at(size - sizeof table, std::as_writable_bytes(std::span(&table, 1))) ||
      table.first_unit >= sums_.size() || table.unit_count >= sums_.size() - table.first_unit)
    return;
  const std::span sums = std::span(sums_).subspan(table.first_unit, table.unit_count);
  if (!read_at(size - sizeof table - sums.size_bytes(), std::as_writable_bytes(sums)) ||
      table.compute_own_checksum(sums) != table.own_checksum)
    std::ranges::fill(sums, 0);
}

bool BlockChecksums::read_rest(std::uint64_t size, const ReadAt& read_at) {
  Bytes piece;
  for (std::uint64_t offset = 0; offset < size; offset += unit) {
    if (at(offset) != 0) continue;
    piece.resize(std::min(unit, size - offset));
    if (!read_at(offset, piece)) return false;
    record(offset, piece);
  }
  return true;
}

std::uint64_t BlockChecksums::record_rest(ByteView bytes) {
  for (std::uint64_t& sum : sums_) {
    const ByteView piece = take_front(bytes, unit);
    if (sum == 0) sum = unit_checksum(piece);
  }
  return whole();
}

bool BlockChecksums::is_complete() const { return std::ranges::count(sums_, 0) == 0; }

bool BlockChecksums::matches(std::uint64_t offset, ByteView piece) const {
  for (std::size_t index = offset / unit; !piece.empty(); ++index) {
    if (index >= sums_.size() || sums_[index] != unit_checksum(take_front(piece, unit)))
      return false;
  }
  return true;
}

bool BlockChecksums::verify(ByteView whole, ByteView piece) const {
  if (piece.empty()) return true;
  const auto [begin, end] = units_around(piece.data() - whole.data(), piece.size(), whole.size());
  return matches(begin, whole.subspan(begin, end - begin));
}

std::uint64_t BlockChecksums::combined(std::uint64_t offset, ByteView piece) const {
  std::uint64_t sum = 0;
  while (!piece.empty()) {
    const std::size_t index = offset / unit;
    const ByteView part = take_front(piece, unit - offset % unit);
    const bool is_recorded = part.size() == unit && index < sums_.size();
    sum = checksum(bytes_of(std::array{sum, is_recorded ? sums_[index] : unit_checksum(part)}));
    offset += part.size();
  }
  return sum;
}

std::pair<std::uint64_t, std::uint64_t> BlockChecksums::units_around(std::uint64_t offset,
                                                                     std::size_t size,
                                                                     std::uint64_t total) {
  return {offset / unit * unit, std::min((offset + size + unit - 1) / unit * unit, total)};
}

}  // namespace tocsin::store
