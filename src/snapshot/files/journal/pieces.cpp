#include "snapshot/files/journal/pieces.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

using Mask = MatchedBlock::Mask;

constexpr std::uint64_t read_size = 64 * piece_size_max;
constexpr std::uint64_t hashes_per_record_max = 1 << 16;
// Nodes whose clocks differ make the search go through a block's pieces more than once. Beyond
// this many comparisons in further rounds, the rest of the block stays unproven.
constexpr std::size_t retries_max = 1 << 20;

std::uint64_t block_of(std::uint64_t offset) { return offset - offset % piece_size_max; }

// The size of the piece at `offset`, in a write that ends at `end`.
std::uint64_t piece_size_at(std::uint64_t offset, std::uint64_t end) {
  return std::min(piece_size_max - offset % piece_size_max, end - offset);
}

bool is_zero(std::byte value) { return value == std::byte{}; }

Bytes without_last_zeros(ByteView bytes) {
  while (!bytes.empty() && is_zero(bytes.back())) bytes = bytes.first(bytes.size() - 1);
  return {bytes.begin(), bytes.end()};
}

Mask mask_of(std::size_t begin, std::size_t size) {
  return size == 0 ? Mask() : (~Mask() >> (piece_size_max - size)) << begin;
}

// Adds one piece to the last record if it goes on from there, and otherwise starts a record.
void add_piece(std::vector<Written>& writes, const Written& like, std::uint64_t offset,
               ByteView bytes, ByteView displaced) {
  if (writes.empty() || writes.back().end() != offset || offset != block_of(offset) ||
      writes.back().hashes.size() == hashes_per_record_max) {
    writes.push_back(
        {.file = like.file, .time_ns = like.time_ns, .offset = offset, .may_move = like.may_move});
  }
  Written& write = writes.back();
  if (bytes.size() < piece_size_max)
    (write.size == 0 ? write.displaced_head : write.displaced_tail) = without_last_zeros(displaced);
  write.size += bytes.size();
  write.hashes.push_back(checksum(bytes));
}

}  // namespace

ReadBytes bytes_of_file(int file, std::uint64_t offset) {
  return [=](std::uint64_t from, std::span<std::byte> out) {
    const Bytes bytes = read_at(file, offset + from, out.size(), path_through(file));
    std::ranges::copy(bytes, out.begin());
    return bytes.size();
  };
}

std::vector<Written> hash_pieces(const Written& write, const ReadBytes& read) {
  std::vector<Written> records;
  Bytes buffer(std::min(write.size, read_size));
  for (std::uint64_t offset = write.offset; offset < write.end();) {
    const std::uint64_t wanted =
        std::min(read_size - offset % piece_size_max, write.end() - offset);
    const std::size_t count = read(offset - write.offset, std::span(buffer).first(wanted));
    for (ByteView rest = ByteView(buffer).first(count); !rest.empty();) {
      const std::size_t size = piece_size_at(offset, offset + rest.size());
      const bool is_last = block_of(offset) == block_of(write.end() - 1);
      add_piece(records, write, offset, rest.first(size),
                offset == write.offset ? write.displaced_head
                : is_last              ? write.displaced_tail
                                       : ByteView());
      offset += size;
      rest = rest.subspan(size);
    }
    if (count < wanted) break;
  }
  return records;
}

bool may_displace(const Written& write, std::uint64_t size) {
  const bool cuts_head = write.offset != block_of(write.offset) && write.offset < size;
  const bool cuts_tail = write.end() != block_of(write.end()) && write.end() < size;
  return write.size > 0 && (cuts_head || cuts_tail);
}

void read_displaced(Written& write, const ReadBytes& read) {
  const auto under_piece_at = [&](std::uint64_t offset) {
    const std::uint64_t size = piece_size_at(offset, write.end());
    if (size == piece_size_max) return Bytes();
    Bytes bytes(size);
    return without_last_zeros(ByteView(bytes).first(read(offset, bytes)));
  };
  write.displaced_head = under_piece_at(write.offset);
  const std::uint64_t last = block_of(write.end() - 1);
  if (last > write.offset && write.end() != UINT64_MAX) write.displaced_tail = under_piece_at(last);
}

std::vector<Extent> MatchedBlock::runs(bool is_proven) const {
  std::vector<Extent> found;
  const std::size_t count = proven.count();
  if (count == 0 || count == bytes.size()) {
    if (is_proven == (count > 0)) found.push_back({offset, offset + bytes.size()});
    return found;
  }
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (proven[index] != is_proven) continue;
    if (found.empty() || found.back().end != offset + index) found.push_back({offset + index});
    found.back().end = offset + index + 1;
  }
  return found;
}

Mask MatchedBlock::mask_for(Extent range) const {
  const auto index_of = [&](std::uint64_t at) {
    return std::clamp(at, offset, offset + piece_size_max) - offset;
  };
  return mask_of(index_of(range.begin), index_of(range.end) - index_of(range.begin));
}

struct PieceMatcher::Piece {
  std::size_t write = 0;  // An index into `writes_`.
  std::size_t begin = 0;  // In its block.
  std::size_t size = 0;
  std::optional<std::uint64_t> hash;  // Empty for a hole.
  ByteView displaced;
  bool has_matched = false;

  [[nodiscard]] bool matches(ByteView block) const {
    const ByteView bytes = block.subspan(begin, size);
    return hash ? checksum(bytes) == *hash : is_all_zeros(bytes);
  }

  void put_displaced_into(std::span<std::byte> block) const {
    const std::span place = block.subspan(begin, size);
    std::ranges::fill(place, std::byte{});
    std::copy_n(displaced.begin(), std::min(displaced.size(), size), place.begin());
  }
};

PieceMatcher::PieceMatcher(int file, std::vector<const Written*> writes)
    : file_(file), writes_(std::move(writes)), tallies_(writes_.size()) {
  std::ranges::stable_sort(writes_, {}, &Written::offset);
  for (const Written* write : writes_) {
    if (!write->hashes.empty()) hashed_.add({write->offset, write->end()});
  }
}

std::vector<PieceMatcher::Piece> PieceMatcher::pieces_in(std::uint64_t block) {
  const std::size_t first_new = next_;
  while (next_ < writes_.size() && block_of(writes_[next_]->offset) <= block)
    active_.push_back(next_++);
  std::erase_if(active_, [&](std::size_t index) { return writes_[index]->end() <= block; });
  if (next_ != first_new) {
    std::ranges::sort(active_, std::greater(),
                      [this](std::size_t index) { return writes_[index]->time_ns; });
  }
  std::vector<Piece> pieces;
  for (const std::size_t index : active_) {
    const Written& write = *writes_[index];
    const std::uint64_t begin = std::max(write.offset, block);
    const std::uint64_t number = (block - block_of(write.offset)) / piece_size_max;
    Piece piece{index, begin - block, piece_size_at(begin, write.end())};
    if (!write.hashes.empty() && number >= write.hashes.size()) continue;  // A damaged record.
    if (!write.hashes.empty()) piece.hash = write.hashes[number];
    if (piece.size < piece_size_max)
      piece.displaced = number == 0 ? write.displaced_head : write.displaced_tail;
    pieces.push_back(piece);
  }
  return pieces;
}

// Takes the writes back one by one, newest first, in `earlier_`. A byte is proven once a piece
// matches while that byte is still as the file has it. Unless `is_exhaustive`, this stops as soon
// as all are.
void PieceMatcher::match_block(MatchedBlock& block, bool is_exhaustive) {
  std::vector<Piece> pieces = pieces_in(block.offset);
  if (pieces.empty()) return;
  earlier_.assign(block.bytes.begin(), block.bytes.end());
  earlier_.resize(piece_size_max);
  const Mask present = mask_of(0, block.bytes.size());
  const auto take_back = [&](Piece& piece) {
    Tally& tally = tallies_[piece.write];
    piece.has_matched = true;
    ++tally.matches;
    const Mask covered = mask_of(piece.begin, piece.size) & present & ~block.proven;
    // A byte that is not proven yet has never been replaced in `earlier_`.
    block.proven |= covered;
    tally.has_proved = tally.has_proved || covered.any();
    piece.put_displaced_into(earlier_);
  };
  bool has_advanced = true;
  for (std::size_t tries = 0; std::exchange(has_advanced, false) && tries <= retries_max;
       tries += pieces.size()) {
    for (Piece& piece : pieces) {
      if (piece.has_matched) continue;
      if (!piece.matches(earlier_)) {
        if (tries == 0) block.superseded |= mask_of(piece.begin, piece.size) & ~block.proven;
        continue;
      }
      take_back(piece);
      if (block.proven == present && !is_exhaustive) return;
      has_advanced = true;
    }
  }

  // The block may be from before some of the writes. One of those may repeat a part of an older
  // piece after a truncation, and its zeros have then spoiled that piece. So try without them.
  if (!is_exhaustive) {
    earlier_.assign(block.bytes.begin(), block.bytes.end());
    earlier_.resize(piece_size_max);
    for (const Piece& piece : pieces) {
      if (!piece.hash || !piece.matches(earlier_)) continue;
      block.proven |= mask_of(piece.begin, piece.size) & present;
      if (!piece.displaced.empty()) piece.put_displaced_into(earlier_);
    }
    // What a later hole has displaced may likewise have spoiled an older one.
    Mask unexplained;
    for (std::size_t at = 0; at < block.bytes.size(); ++at)
      unexplained[at] = !block.proven[at] && !is_zero(block.bytes[at]);
    for (const Piece& piece : pieces) {
      const Mask covered = mask_of(piece.begin, piece.size) & present;
      if (!piece.hash && (covered & unexplained).none()) block.proven |= covered;
    }
  }

  // A hole can only spoil a piece that is older.
  Mask written;
  Mask overlapped;
  for (const Piece& piece : pieces | std::views::reverse) {
    overlapped |= written & mask_of(piece.begin, piece.size);
    if (piece.hash) written |= mask_of(piece.begin, piece.size);
  }
  for (const Piece& piece : pieces) {
    const Mask covered = mask_of(piece.begin, piece.size);
    if (piece.hash && !piece.has_matched && (covered & overlapped).any())
      block.contested |= covered;
  }
}

void PieceMatcher::for_each_block(Extent range,
                                  const std::function<void(MatchedBlock&)>& visit) const {
  // The first reads are short, since most files are, and a buffer is filled with zeros first.
  for (std::uint64_t offset = block_of(range.begin), size = 2 * piece_size_max; offset < range.end;
       size = std::min(8 * size, read_size)) {
    const std::uint64_t left = std::min(size, range.end - offset);
    const std::uint64_t wanted = block_of(left + piece_size_max - 1);
    const Bytes bytes = read_at(file_, offset, wanted, path_through(file_));
    for (ByteView rest = bytes; !rest.empty(); offset += piece_size_max) {
      MatchedBlock block{offset, rest.first(std::min(piece_size_max, rest.size()))};
      rest = rest.subspan(block.bytes.size());
      visit(block);
    }
    if (bytes.size() < wanted) return;
  }
}

void PieceMatcher::match(Extent range, const std::function<void(const MatchedBlock&)>& visit,
                         const Extents& also) {
  Extents parts = data_in(file_, range);
  for (const Extent part : hashed_.within(range)) parts.add(part);
  for (const Extent part : also.within(range)) parts.add(part);
  for (const auto [begin, end] : parts.runs()) {
    for_each_block({std::max(begin, unmatched_), end}, [&](MatchedBlock& block) {
      match_block(block, false);
      visit(block);
      unmatched_ = block.offset + piece_size_max;
    });
  }
}

bool PieceMatcher::is_found(std::size_t index) const {
  return tallies_[index].has_proved && tallies_[index].matches >= writes_[index]->hashes.size();
}

bool PieceMatcher::lies_at(const Written& write, std::uint64_t offset) const {
  std::uint64_t done = 0;
  return std::ranges::all_of(write.hashes, [&](std::uint64_t hash) {
    const std::uint64_t size = piece_size_at(write.offset + done, write.end());
    const Bytes bytes = read_at(file_, offset + done, size, path_through(file_));
    done += size;
    return checksum(bytes) == hash;
  });
}

// When ranks A and B append at once, both record the same offset. A lands there, and B where A
// ends. So a write that has moved starts where another was recorded, or where another ends.
void PieceMatcher::find_moved(Extents& unproven) {
  // Those that are still to be found, by the size of their first piece and then by its hash.
  std::map<std::uint64_t, std::multimap<std::uint64_t, std::size_t>> missing;
  std::set<std::uint64_t> starts;
  std::uint64_t longest = 0;
  for (std::size_t index = 0; index < writes_.size(); ++index) {
    const Written& write = *writes_[index];
    starts.insert({write.offset, write.end()});
    if (!write.may_move || write.hashes.empty() || is_found(index)) continue;
    missing[piece_size_at(write.offset, write.end())].emplace(write.hashes.front(), index);
    longest = std::max(longest, write.size);
  }
  for (const std::uint64_t start : starts) {
    const std::uint64_t gap = unproven.first_from(start).begin - start;
    if (gap >= longest || start > INT64_MAX) continue;
    const Bytes bytes = read_at(file_, start, piece_size_max, path_through(file_));
    std::uint64_t best_size = gap;  // A shorter one would prove nothing.
    std::optional<std::size_t> best;
    for (const auto& [size, by_hash] : missing) {
      if (size > bytes.size()) break;
      const auto [first, last] = by_hash.equal_range(checksum(ByteView(bytes).first(size)));
      for (const auto& [hash, index] : std::ranges::subrange(first, last)) {
        const Written& write = *writes_[index];
        if (write.size <= best_size || !lies_at(write, start)) continue;
        best_size = write.size;
        best = index;
      }
    }
    if (!best) continue;
    const Written& write = *writes_[*best];
    tallies_[*best] = {write.hashes.size(), true};
    unproven.remove({start, start + write.size});
    starts.insert(start + write.size);  // The loop comes to it later.
    auto& by_hash = missing[piece_size_at(write.offset, write.end())];
    by_hash.erase(std::find_if(by_hash.lower_bound(write.hashes.front()), by_hash.end(),
                               [&](const auto& entry) { return entry.second == *best; }));
  }
}

std::vector<const Written*> PieceMatcher::find_absent() {
  Extents unproven;
  if (!writes_.empty()) {
    match({writes_.front()->offset, UINT64_MAX}, [&](const MatchedBlock& block) {
      for (const Extent run : block.runs(false)) unproven.add(run);
    });
  }
  find_moved(unproven);
  std::vector<const Written*> absent;
  for (std::size_t index = 0; index < writes_.size(); ++index) {
    if (!writes_[index]->hashes.empty() && !is_found(index)) absent.push_back(writes_[index]);
  }
  return absent;
}

PieceMatcher::Folded PieceMatcher::fold(bool keeps_moved) {
  Folded folded;
  if (writes_.empty()) return folded;
  const Written& newest = **std::ranges::max_element(writes_, {}, &Written::time_ns);
  const Written like{.file = newest.file, .time_ns = newest.time_ns};
  Extents holes;
  for (const Written* write : writes_) {
    if (write->hashes.empty()) holes.add({write->offset, write->end()});
  }
  Extents blocks;  // Those that a hole begins in may have displaced bytes to pass on.
  for (const auto [begin, end] : hashed_.runs())
    blocks.add({block_of(begin), block_of(end - 1) + piece_size_max});
  for (const auto [begin, end] : holes.runs())
    blocks.add({block_of(begin), block_of(begin) + piece_size_max});

  const auto fold_block = [&](MatchedBlock& block) {
    match_block(block, true);
    for (const auto [begin, end] : block.runs(true)) {
      add_piece(folded.writes, like, begin, block.bytes.subspan(begin - block.offset, end - begin),
                ByteView(earlier_).subspan(begin - block.offset, end - begin));
    }
    for (const auto [begin, end] : block.runs(false)) {
      if (hashed_.first_from(begin).begin < end) folded.is_whole = false;
    }
  };
  for (const Extent range : blocks.runs()) for_each_block(range, fold_block);
  for (const auto [begin, end] : holes.runs())
    folded.writes.push_back({.file = like.file, .offset = begin, .size = end - begin});

  // The file cannot hold more of them than its size, so older ones have been overwritten.
  std::vector<const Written*> moved;
  for (std::size_t index = 0; keeps_moved && index < writes_.size(); ++index) {
    if (writes_[index]->may_move && !is_found(index)) moved.push_back(writes_[index]);
  }
  std::ranges::sort(moved, std::greater(), &Written::time_ns);
  std::uint64_t room = cached_status_of(file_).value_or(Status()).stamp.size;
  for (const Written* write : moved) {
    if (write->size > room) break;
    room -= write->size;
    folded.writes.push_back(*write);
  }
  return folded;
}

}  // namespace tocsin::snapshot::files
