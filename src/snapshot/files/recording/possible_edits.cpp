#include "snapshot/files/recording/possible_edits.hpp"

#include <algorithm>

namespace tocsin::snapshot::files {
namespace {

// A large file that changes more often than this is shared with other nodes, and each change could
// cost a copy of it.
constexpr unsigned large_changes_max = 4;
constexpr std::size_t latest_max = 64;

Extent in_whole_blocks(Extent range) {
  return {range.begin - range.begin % piece_size_max,
          range.end + piece_size_max - 1 - (range.end - 1) % piece_size_max};
}

}  // namespace

void PossibleEdits::on_changed(std::uint64_t size) {
  Extents whole;
  whole.add({0, size});
  on_changed(size, whole);
}

void PossibleEdits::on_changed(std::uint64_t size, const Extents& parts) {
  latest_.clear();  // An edit may have put back what one of those writes had left.
  blocks_ = {};
  end_ = 0;
  if (size > small_file_size_max && ++large_change_count_ > large_changes_max) return;
  for (const auto [begin, end] : parts.runs()) {
    if (begin >= size) break;
    const Extent blocks = in_whole_blocks({begin, std::min(end, size)});
    end_ = std::min(blocks.end, size);
    blocks_.add({blocks.begin, end_});
  }
}

void PossibleEdits::on_doubt(std::uint64_t size) {
  if (size > small_file_size_max) return;
  blocks_ = {};
  blocks_.add({0, size});
  end_ = size;
}

void PossibleEdits::on_written(const Written& write) {
  if (write.offset >= small_file_size_max) return;
  if (latest_.size() == latest_max) latest_.erase(latest_.begin());
  latest_.push_back(write);
}

std::vector<Extent> PossibleEdits::take(Extent range) {
  range.end = std::min(range.end, end());
  if (range.begin >= range.end) return {};
  range = in_whole_blocks(range);
  std::vector<Extent> taken;
  for (Extent run = blocks_.first_from(range.begin); run.begin < range.end;
       run = blocks_.first_from(run.end))
    taken.push_back({run.begin, std::min(run.end, range.end)});
  blocks_.remove(range);
  return taken;
}

bool PossibleEdits::is_own(int file, Extent range) const {
  if (range.end > small_file_size_max || latest_.empty()) return false;
  std::vector<const Written*> writes(latest_.size());
  std::ranges::transform(latest_, writes.begin(), [](const Written& write) { return &write; });
  bool is_proven = true;
  PieceMatcher(file, std::move(writes)).match(range, [&](const MatchedBlock& block) {
    is_proven = is_proven && block.proven.count() == block.bytes.size();
  });
  return is_proven;
}

}  // namespace tocsin::snapshot::files
