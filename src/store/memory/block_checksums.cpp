#include "store/memory/block_checksums.hpp"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/checksum.hpp"
#include "base/stream_input.hpp"

namespace tocsin::store {
namespace {

std::uint64_t nonzero_checksum(ByteView bytes) { return checksum(bytes) | 1; }

}  // namespace

bool BlockChecksums::record(std::uint64_t offset, ByteView piece) {
  for (std::size_t index = offset / unit; !piece.empty(); ++index) {
    std::uint64_t unrecorded = 0;
    if (!std::atomic_ref(sums_[index])
             .compare_exchange_strong(unrecorded, nonzero_checksum(take_front(piece, unit))))
      return false;
  }
  return true;
}

std::uint64_t BlockChecksums::record_all(ByteView bytes) {
  sums_.clear();
  RunningChecksum whole;
  while (!bytes.empty()) {
    const ByteView piece = take_front(bytes, unit);
    sums_.push_back(nonzero_checksum(piece));
    whole.add(piece);
  }
  return whole.finish();
}

bool BlockChecksums::is_complete() const { return std::ranges::count(sums_, 0) == 0; }

bool BlockChecksums::matches(std::uint64_t offset, ByteView piece) const {
  for (std::size_t index = offset / unit; !piece.empty(); ++index) {
    if (index >= sums_.size() || sums_[index] != nonzero_checksum(take_front(piece, unit)))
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
    sum = checksum(bytes_of(std::array{sum, is_recorded ? sums_[index] : nonzero_checksum(part)}));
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
