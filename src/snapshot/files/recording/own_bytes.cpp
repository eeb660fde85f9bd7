#include "snapshot/files/recording/own_bytes.hpp"

#include <algorithm>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t chunk_size = 64 * piece_size_max;
// A log's short lines would take more room than their file. They are hardly ever rewritten.
constexpr std::size_t fresh_pieces_per_chunk_max = 512;
constexpr std::size_t piece_count_max = 4 << 20;  // That is 64 MiB, for 16 GiB of whole blocks.

std::uint64_t chunk_of(std::uint64_t offset) { return offset - offset % chunk_size; }

}  // namespace

void OwnBytes::put(Extent range, std::uint64_t hash, bool is_rewritten) {
  if (piece_count >= piece_count_max) return;
  const std::uint64_t base = chunk_of(range.begin);
  std::vector<Piece>& pieces = chunks_[base].pieces;
  if (!is_rewritten && pieces.size() >= fresh_pieces_per_chunk_max) return;
  const Piece piece{static_cast<std::uint32_t>(range.begin - base),
                    static_cast<std::uint32_t>(range.end - base), hash};
  pieces.insert(std::ranges::upper_bound(pieces, piece.begin, {}, &Piece::begin), piece);
  ++piece_count;
}

void OwnBytes::forget(Extent range) {
  for (auto chunk = chunks_.lower_bound(chunk_of(range.begin));
       chunk != chunks_.end() && chunk->first < range.end; ++chunk) {
    piece_count -= std::erase_if(chunk->second.pieces, [&](const Piece& piece) {
      return chunk->first + piece.begin < range.end && range.begin < chunk->first + piece.end;
    });
  }
}

void OwnBytes::add(const Written& write) {
  const Extent range{write.offset, write.end()};
  const bool is_rewrite = written_.first_from(range.begin).begin < range.end;
  if (is_rewrite) forget(range);
  if (range.end == UINT64_MAX) {  // A truncation.
    blank_from_ = std::min(blank_from_, range.begin);
    return written_.remove(range);
  }
  written_.add(range);
  std::uint64_t begin = range.begin;
  for (const std::uint64_t hash : write.hashes) {
    const std::uint64_t end = std::min(begin - begin % piece_size_max + piece_size_max, range.end);
    put({std::exchange(begin, end), end}, hash, is_rewrite);
  }
}

bool OwnBytes::knows(Extent range) const {
  return written_.contains({range.begin, std::min(range.end, blank_from_)});
}

bool OwnBytes::confirm(Extent range, std::uint64_t offset, ByteView bytes) {
  const auto bytes_at = [&](Extent part) {
    const ByteView rest = bytes.subspan(std::min(part.begin - offset, bytes.size()));
    return rest.first(std::min(part.end - part.begin, rest.size()));
  };
  range.end = std::min(range.end, offset + bytes.size());
  Extents unproven;
  unproven.add(range);
  std::vector<Extent> cut;
  for (auto chunk = chunks_.lower_bound(chunk_of(range.begin));
       chunk != chunks_.end() && chunk->first < range.end; ++chunk) {
    for (const Piece& piece : chunk->second.pieces) {
      const Extent whole{chunk->first + piece.begin, chunk->first + piece.end};
      if (whole.end <= range.begin || range.end <= whole.begin) continue;
      if (checksum(bytes_at(whole)) != piece.hash) return false;
      unproven.remove(whole);
      if (whole.begin < range.begin || range.end < whole.end) cut.push_back(whole);
    }
  }
  for (const Extent whole : cut) {
    forget(whole);
    const Extent middle{std::max(whole.begin, range.begin), std::min(whole.end, range.end)};
    for (const Extent part : {{whole.begin, middle.begin}, middle, Extent{middle.end, whole.end}}) {
      if (part.begin < part.end) put(part, checksum(bytes_at(part)), true);
    }
  }
  return std::ranges::all_of(unproven.runs(), [&](Extent run) {
    return written_.first_from(run.begin).begin >= run.end &&
           std::ranges::all_of(bytes_at(run), [](std::byte each) { return each == std::byte{}; });
  });
}

}  // namespace tocsin::snapshot::files
