#include "snapshot/files/recording/block_checksums.hpp"

#include <fcntl.h>

#include <algorithm>
#include <future>
#include <mutex>
#include <ranges>
#include <thread>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t blocks_per_thread_min = 8;
constexpr std::uint64_t helpers_max = 15;

constexpr std::uint64_t blocks_in(std::uint64_t size) {
  return size / BlockChecksums::block_size + (size % BlockChecksums::block_size != 0 ? 1 : 0);
}

// Zeros at the end do not count, so a block keeps its checksum when the file grows by a hole.
std::uint64_t checksum_of(ByteView block) {
  while (!block.empty() && block.back() == std::byte{}) block = block.first(block.size() - 1);
  return block.empty() ? 0 : checksum(block) | 1;
}

}  // namespace

// The ranks are parked meanwhile, so their cores are free.
void BlockChecksums::update(int file, std::uint64_t size, const Extents& changed,
                            const Extents& cached, std::uint64_t version) {
  Extents unread;
  for (const auto [begin, end] : changed.runs())
    unread.add({begin / block_size, blocks_in(std::min(end, size))});
  const std::uint64_t helper_count =
      std::min<std::uint64_t>({size_of(unread.runs()) / blocks_per_thread_min,
                               std::thread::hardware_concurrency(), helpers_max});
  std::mutex mutex;
  const auto read_blocks = [&] {
    for (std::unique_lock lock(mutex); !unread.empty();) {
      const Extent rest = unread.first_from(0);
      const std::uint64_t block = rest.begin;
      unread.remove({block, block + 1});
      lock.unlock();
      const Extent bytes{block * block_size, std::min(size, (block + 1) * block_size)};
      if (!cached.contains(bytes))
        ::posix_fadvise(file, bytes.begin, block_size, POSIX_FADV_DONTNEED);
      const std::uint64_t sum =
          checksum_of(read_at(file, bytes.begin, bytes.end - bytes.begin, path_through(file)));
      const std::uint64_t next = sum != 0 ? 0 : next_data_in(file, bytes.end) / block_size;
      lock.lock();
      runs_.push_back({{block, std::clamp(next, block + 1, rest.end)}, version, sum});
      unread.remove(runs_.back().blocks);
    }
  };
  std::vector<std::future<void>> helpers(helper_count);
  for (std::future<void>& helper : helpers) helper = std::async(read_blocks);
  read_blocks();
  for (std::future<void>& helper : helpers) helper.get();
  runs_.push_back({{blocks_in(size), UINT64_MAX}, version});
  drop_superseded();
}

BlockChecksums BlockChecksums::merge(const std::vector<const BlockChecksums*>& parts) {
  BlockChecksums merged;
  for (const BlockChecksums* part : parts)
    std::ranges::copy(part->runs_, std::back_inserter(merged.runs_));
  merged.drop_superseded();
  return merged;
}

// At one checkpoint, data goes before zeros: another host has looked before that data arrived.
void BlockChecksums::drop_superseded() {
  std::ranges::sort(runs_, std::greater(), [](const Run& run) {
    return std::tuple(run.version, run.checksum, run.blocks.begin);
  });
  runs_.erase(std::ranges::unique(runs_).begin(), runs_.end());
  Extents covered;
  std::map<std::uint64_t, std::uint64_t> versions;  // Of the blocks with data.
  for (const Run& run : std::exchange(runs_, {})) {
    const std::vector<Extent> parts = covered.add(run.blocks);
    if (run.checksum == 0) {
      for (const Extent part : parts) runs_.push_back({part, run.version});
      continue;
    }
    if (!parts.empty()) versions[run.blocks.begin] = run.version;
    const auto newest = versions.find(run.blocks.begin);
    if (newest != versions.end() && newest->second == run.version) runs_.push_back(run);
  }
}

BlockChecksums::Verdict BlockChecksums::compare(const Preview& file, std::uint64_t size) const {
  Extents noted;
  Extents with_data;
  std::set<std::pair<std::uint64_t, std::uint64_t>> checksums;  // Each with its block in front.
  for (const Run& run : runs_) {
    noted.add(run.blocks);
    if (run.checksum == 0) continue;
    with_data.add(run.blocks);
    checksums.emplace(run.blocks.begin, run.checksum);
  }
  if (noted.empty()) return Verdict::unreadable;
  Verdict verdict = Verdict::same;
  for (std::uint64_t block = 0; block < blocks_in(size);) {
    const std::uint64_t offset = block * block_size;
    const std::optional<Bytes> bytes = file.read(offset, std::min(block_size, size - offset));
    if (!bytes) return Verdict::unreadable;
    const std::uint64_t sum = checksum_of(*bytes);
    if (sum == 0) {
      const std::uint64_t next = std::clamp(file.next_data(offset + bytes->size()) / block_size,
                                            block + 1, blocks_in(size));
      if (with_data.first_from(block).begin < next) return Verdict::different;
      block = next;
      continue;
    }
    if (!noted.contains({block, block + 1})) {
      verdict = Verdict::unknown;
    } else if (!checksums.contains({block, sum})) {
      return Verdict::different;
    }
    ++block;
  }
  return verdict;
}

}  // namespace tocsin::snapshot::files
