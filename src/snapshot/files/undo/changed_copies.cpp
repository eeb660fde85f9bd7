#include "snapshot/files/undo/changed_copies.hpp"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"
#include "snapshot/files/journal/pieces.hpp"

namespace tocsin::snapshot::files {
namespace {

// The removals whose first sample is at offset zero, by its size and then by its hash.
using ByStart = std::map<std::uint64_t, std::multimap<std::uint64_t, const MovedByCopy*>>;

// The writes of a copy have other pieces if they are not whole blocks, but the file still has the
// samples if it has only grown since.
bool still_has_samples(const Lineage::File& file, const ByStart& removals) {
  if (file.is_old || file.names.empty() || !file.is_written()) return false;
  const std::string& path = *file.names.begin();
  const Descriptor opened(open_undelegated(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  if (!opened || !cached_status_of(opened.get()).value_or(Status()).is_regular()) return false;
  const auto is_there = [&](const Written& sample) {
    const Bytes bytes =
        read_at(opened.get(), sample.offset, std::min(sample.size, piece_size_max), path);
    return sample.hashes == std::vector{checksum(bytes)};
  };
  const Bytes start = read_at(opened.get(), 0, piece_size_max, path);
  for (const auto& [size, by_hash] : removals) {
    if (size > start.size()) break;
    for (auto [each, end] = by_hash.equal_range(checksum(ByteView(start).first(size))); each != end;
         ++each) {
      if (std::ranges::all_of(each->second->samples, is_there)) return true;
    }
  }
  return false;
}

}  // namespace

std::vector<Written> sample_pieces(const std::string& path, std::uint64_t size) {
  const Descriptor file(open_undelegated(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  const std::uint64_t last = (size - 1) / piece_size_max;
  std::vector<Written> samples;
  for (const std::uint64_t block : std::set<std::uint64_t>{0, last / 2, last}) {
    const std::uint64_t offset = block * piece_size_max;
    Bytes piece(piece_size_max);
    piece.resize(std::max<ssize_t>(::pread(file.get(), piece.data(), piece.size(), offset), 0));
    if (piece != Bytes(piece.size()))
      samples.push_back({.offset = offset, .size = piece.size(), .hashes = {checksum(piece)}});
  }
  return samples;
}

std::vector<const Lineage::File*> find_changed_copies(std::span<const MovedByCopy* const> removals,
                                                      const Authorship& authorship) {
  using Piece = std::pair<std::uint64_t, std::uint64_t>;  // Its block's number, and its hash.
  const auto for_each_piece = [](const Written& write, const auto& visit) {
    std::uint64_t block = write.offset / piece_size_max;
    for (const std::uint64_t hash : write.hashes) visit(Piece{block++, hash});
  };
  std::map<Piece, std::vector<const MovedByCopy*>> sources;
  ByStart by_start;
  for (const MovedByCopy* removal : removals) {
    for (const Written& sample : removal->samples) {
      for_each_piece(sample, [&](Piece piece) {
        sources[piece].push_back(removal);
        if (piece.first == 0) by_start[sample.size].emplace(piece.second, removal);
      });
    }
  }
  std::vector<const Lineage::File*> copies;
  if (sources.empty()) return copies;
  for (const Lineage::File& file : authorship.files()) {
    std::set<Piece> written;
    std::map<const MovedByCopy*, std::size_t> matches;
    for (const Written* write : authorship.writes_to(file)) {
      for_each_piece(*write, [&](Piece piece) {
        if (!sources.contains(piece) || !written.insert(piece).second) return;
        for (const MovedByCopy* removal : sources.at(piece)) ++matches[removal];
      });
    }
    const auto has_all = [](const auto& each) { return each.second == each.first->samples.size(); };
    if (std::ranges::any_of(matches, has_all) || still_has_samples(file, by_start))
      copies.push_back(&file);
  }
  return copies;
}

}  // namespace tocsin::snapshot::files
