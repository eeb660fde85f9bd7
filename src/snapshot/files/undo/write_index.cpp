#include "snapshot/files/undo/write_index.hpp"

#include <algorithm>
#include <ranges>

#include "snapshot/files/journal/pieces.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t chunk_size = 16 * piece_size_max;
constexpr std::uint64_t list_of_holes = UINT64_MAX;
constexpr std::ptrdiff_t near_count = 64;
constexpr std::int64_t budget_per_piece = 16;

std::int64_t time_of(const IndexedWrite& each) { return each.write->time_ns; }

}  // namespace

void WriteIndex::add(std::size_t log, const std::vector<Written>& writes) {
  for (const Written& write : writes) {
    written_[log].add({write.offset, write.end()});
    budget_ += budget_per_piece * std::ssize(write.hashes);
    if (write.hashes.empty()) {
      lists_[list_of_holes].push_back({&write, log});
      continue;
    }
    for (auto chunk = write.offset / chunk_size; chunk <= (write.end() - 1) / chunk_size; ++chunk)
      lists_[chunk].push_back({&write, log});
  }
}

std::vector<const Written*> WriteIndex::find(Extent blocks, std::int64_t time_ns,
                                             std::ptrdiff_t reach, const Filter& filter) {
  if (!std::exchange(is_sorted_, true)) {
    for (auto& list : lists_ | std::views::values) std::ranges::stable_sort(list, {}, time_of);
  }
  const std::uint64_t end = (blocks.end + piece_size_max - 1) / piece_size_max * piece_size_max;
  std::vector<const Written*> found;
  const auto look_in = [&](const std::vector<IndexedWrite>& list) {
    const auto middle = std::ranges::upper_bound(list, time_ns, {}, time_of);
    for (const IndexedWrite& each :
         std::ranges::subrange(std::ranges::prev(middle, reach, list.begin()),
                               std::ranges::next(middle, reach, list.end()))) {
      if (each.write->offset < end && blocks.begin < each.write->end() && filter(each))
        found.push_back(each.write);
    }
  };
  look_in(lists_[list_of_holes]);
  for (auto chunk = blocks.begin / chunk_size; chunk * chunk_size < end; ++chunk)
    look_in(lists_[chunk]);
  std::ranges::sort(found);
  found.erase(std::ranges::unique(found).begin(), found.end());
  return found;
}

Extent WriteIndex::first_after(Extent blocks, std::int64_t time_ns) {
  const std::vector<const Written*> later =
      around(blocks, time_ns, [&](const IndexedWrite& each) { return time_of(each) > time_ns; });
  const auto first = std::ranges::min_element(later, {}, &Written::time_ns);
  return first != later.end() ? Extent{(*first)->offset, (*first)->end()} : Extent();
}

std::vector<const Written*> WriteIndex::around(Extent blocks, std::int64_t time_ns,
                                               const Filter& filter) {
  return find(blocks, time_ns, near_count, filter);
}

bool WriteIndex::widen(std::vector<const Written*>& writes, Extent blocks, const Filter& filter) {
  if (budget_ < 0) return false;
  writes = find(blocks, 0, PTRDIFF_MAX, filter);
  budget_ -= std::ssize(writes);
  return true;
}

}  // namespace tocsin::snapshot::files
