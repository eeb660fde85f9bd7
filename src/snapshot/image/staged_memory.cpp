#include "snapshot/image/staged_memory.hpp"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/checksum.hpp"
#include "base/mapping.hpp"
#include "base/shard_memory.hpp"
#include "snapshot/image/numa_homes.hpp"
#include "snapshot/image/restore_memory.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

constexpr std::uint64_t piece_size = 128 << 10;  // It fits in any core's second-level cache.
constexpr std::uint64_t window_size = 32 << 20;
constexpr std::uint64_t staged_size_min = 256 << 10;

struct Candidate {
  Region region;
  std::span<const Range> runs;
};

// A stack is left out, since the kernel keeps a gap below one.
std::vector<Candidate> find_candidates(const Description& image) {
  std::vector<Candidate> candidates;
  std::span<const Range> rest = image.runs;
  for (const Region& region : image.regions) {
    const std::span<const Range> runs = rest.first(region.run_count);
    rest = rest.subspan(runs.size());
    if (region.kind == Region::Kind::anonymous && total_size(runs) >= staged_size_min &&
        (region.flags & (Region::shared | Region::grows_down | Region::guard)) == 0)
      candidates.push_back({region, runs});
  }
  return candidates;
}

// Under such a limit the saved memory may fit only once the restorer's own has gone.
bool is_address_space_limited() {
  return std::ranges::any_of(std::array{RLIMIT_AS, RLIMIT_DATA}, [](auto resource) {
    rlimit limit{};
    return ::getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  });
}

class HashingReader {
 public:
  // A mapping of a file on a disk would raise SIGBUS where a read fails, so only memory is mapped.
  explicit HashingReader(int file) : file_(file) {
    struct stat status {};
    if (can_have_huge_shards() && ::fcntl(file, F_GET_SEALS) >= 0 && ::fstat(file, &status) == 0 &&
        status.st_nlink == 0)
      mappable_size_ = status.st_size;
  }

  // These are false if the file ends first.
  bool read_into(Range target) {
    for (std::uint64_t start = target.start; start < target.end; start += piece_size) {
      const Range piece{start, std::min(start + piece_size, target.end)};
      ::madvise(piece.pointer(), piece.size(), populate_write);
      if (!read({static_cast<std::byte*>(piece.pointer()), piece.size()})) return false;
    }
    return true;
  }

  bool skip_to(std::uint64_t offset) {
    while (offset_ + huge_page_size <= std::min(offset, mappable_size_) && hash_window(offset))
      continue;
    while (offset_ < offset) {
      if (!read(std::span(scratch_).first(std::min(piece_size, offset - offset_)))) return false;
    }
    return offset_ == offset;
  }

  [[nodiscard]] std::uint64_t checksum() const { return sum_.value(); }

 private:
  // More than twice as fast as reading, when all cores do so. False if there is no room to map.
  bool hash_window(std::uint64_t limit) {
    const std::uint64_t end = std::min({limit, mappable_size_, offset_ + window_size});
    const Mapping window = Mapping::populated(file_, offset_, end - offset_, false);
    sum_.add(window.bytes());
    offset_ += window.bytes().size();
    return offset_ == end;
  }

  bool read(std::span<std::byte> rest) {
    while (!rest.empty()) {
      const ssize_t size = ::pread(file_, rest.data(), rest.size(), static_cast<off_t>(offset_));
      if (size <= 0) return false;
      sum_.add(rest.first(size));
      offset_ += size;
      rest = rest.subspan(size);
    }
    return true;
  }

  int file_;
  std::uint64_t mappable_size_ = 0;
  std::uint64_t offset_ = 0;
  RunningChecksum sum_;
  Bytes scratch_ = Bytes(piece_size);
};

}  // namespace

StagedMemory::StagedMemory(const Description& image) {
  const std::vector<Candidate> candidates = find_candidates(image);
  if (candidates.empty() || is_address_space_limited()) return;
  std::uint64_t size = 0;
  for (const Candidate& each : candidates) size += each.region.range.size() + huge_page_size;
  const Mapping script_area = Mapping::anonymous(Script::fixed_size + size_of_memory_steps(image));
  if (!script_area) return;
  area_ = reserve_common_gap({&image, 1}, size);

  Script script(Range::of(script_area.bytes().data(), script_area.bytes().size()));
  const NumaHomes homes(image);
  std::uint64_t end = area_.start;
  for (auto [region, runs] : candidates) {
    const Range wanted = region.range;
    region.range = place_after(end, wanted);
    const std::uint64_t place = region.range.start;
    end = region.range.end;
    add_mapping_steps(script, image, region, runs);
    if (!script.try_here()) return;
    places_[wanted.start] = place;
    for (const Range& run : runs) {
      const std::uint64_t offset = image.run_offsets[&run - image.runs.data()];
      for (const auto& [piece, nodes] : homes.split(run)) {
        const std::uint64_t first = place + (piece.start - wanted.start);
        targets_[offset + (piece.start - run.start)] = {{first, first + piece.size()}, nodes};
      }
    }
  }
}

std::optional<std::uint64_t> StagedMemory::load(int file, std::uint64_t size) const {
  HashingReader reader(file);
  for (const auto& [offset, target] : targets_) {
    if (target.nodes != 0)
      system_call(SYS_set_mempolicy, MPOL_PREFERRED, &target.nodes, numa_mask_bits);
    const bool is_read = reader.skip_to(offset) && reader.read_into(target.range);
    if (target.nodes != 0) system_call(SYS_set_mempolicy, MPOL_DEFAULT, 0, 0);
    if (!is_read) return std::nullopt;
  }
  return reader.skip_to(size) ? std::optional(reader.checksum()) : std::nullopt;
}

}  // namespace tocsin::image
