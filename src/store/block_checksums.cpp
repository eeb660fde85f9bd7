#include "store/block_checksums.hpp"

#include <algorithm>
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

bool BlockChecksums::verify(ByteView whole, ByteView piece) const {
  if (piece.empty()) return true;
  const std::size_t begin = piece.data() - whole.data();
  ByteView rest = whole.subspan(begin / unit * unit);
  for (std::size_t index = begin / unit; index * unit < begin + piece.size(); ++index) {
    if (index >= sums_.size() || sums_[index] != nonzero_checksum(take_front(rest, unit)))
      return false;
  }
  return true;
}

}  // namespace tocsin::store
