#include "snapshot/image/staged_memory.hpp"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>

#include "base/mapping.hpp"
#include "base/shard_checksum.hpp"
#include "snapshot/image/numa_homes.hpp"
#include "snapshot/image/page_reader.hpp"
#include "snapshot/image/restore_memory.hpp"
#include "snapshot/image/shifted_pages.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

// Under such a limit the saved memory may fit only once the restorer's own has gone.
bool is_address_space_limited() {
  return std::ranges::any_of(std::array{RLIMIT_AS, RLIMIT_DATA}, [](auto resource) {
    rlimit limit{};
    return ::getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  });
}

Range moved(Range range, std::uint64_t distance) {
  return {range.start + distance, range.end + distance};
}

// Has the kernel give fresh pages their NUMA homes, in fewer steps than faults would take.
class Populator {
 public:
  Populator(const Description& image, const LoadedRegions& staged)
      : homes_(image), shifted_(staged.area().end - ShiftedPages::spare_size) {
    for_each_region(image.regions, image.runs, [&](Region region, std::span<const Range> runs) {
      const std::optional<std::uint64_t> place = staged.place_of(region);
      if (!place || !ShiftedPages::suits(region)) return;
      const std::uint64_t distance = *place - region.range.start;
      for (const Range& run : runs) {
        for (const NumaHome& home : homes_.split(run))
          shifted_.plan(moved(region.range, distance), moved(home.range, distance));
      }
    });
  }
  Populator(const Populator&) = delete;
  ~Populator() { prefer(0); }

  // The pages are that far from their address.
  void populate(Range pages, std::uint64_t distance) {
    for (const auto& [piece, nodes] : homes_.split(pages)) {
      prefer(nodes);
      shifted_.provide(moved(piece, distance));
      ::madvise(moved(piece, distance).pointer(), piece.size(), populate_write);
    }
  }

 private:
  void prefer(std::uint64_t nodes) {
    if (std::exchange(preferred_, nodes) == nodes) return;
    system_call(SYS_set_mempolicy, nodes != 0 ? MPOL_PREFERRED : MPOL_DEFAULT, &nodes,
                numa_mask_bits);
  }

  NumaHomes homes_;
  ShiftedPages shifted_;
  std::uint64_t preferred_ = 0;
};

// Reads a file from front to back. If there is a digest, it hashes what it passes over too.
class CheckedInput {
 public:
  CheckedInput(int file, const Digest& digest) : input_(file), digest_(digest) {}

  std::optional<ByteView> read(std::uint64_t offset, std::size_t size) {
    if (digest_.size == 0) return input_.read(offset, size);
    return skip_to(offset) ? read_next(size) : std::nullopt;
  }
  bool is_intact() {
    return digest_.size == 0 ||
           (skip_to(digest_.size) &&
            (sum_.finish() == digest_.checksum || plain_sum_.finish() == digest_.checksum));
  }

 private:
  std::optional<ByteView> read_next(std::size_t size) {
    const std::optional<ByteView> bytes = input_.read(std::exchange(next_, next_ + size), size);
    if (bytes) sum_.add(*bytes);
    if (bytes) plain_sum_.add(*bytes);
    return bytes;
  }
  bool skip_to(std::uint64_t offset) {
    while (next_ < offset) {
      if (!read_next(std::min(Input::size_max, offset - next_))) return false;
    }
    return next_ == offset;
  }

  Input input_;
  Digest digest_;
  std::uint64_t next_ = 0;
  RunningShardChecksum sum_;
  RunningChecksum plain_sum_;  // An image that was lent, or written to the folder, has this kind.
};

}  // namespace

StagedMemory::StagedMemory(Description image) : image_(std::move(image)) {
  if (image_.blocks.empty() || is_address_space_limited()) return;
  std::uint64_t size = ShiftedPages::spare_size;
  for (const Region& region : image_.regions)
    size += region.is_packed() ? region.range.size() + huge_page_size : 0;
  const Mapping script_area = Mapping::anonymous(Script::fixed_size + size_of_memory_steps(image_));
  if (!script_area) return;
  area_ = reserve_common_gap({&image_, 1}, size);

  Script script(Range::of(script_area.bytes().data(), script_area.bytes().size()));
  std::uint64_t end = area_.start;
  bool has_room = true;
  for_each_region(image_.regions, image_.runs, [&](Region region, std::span<const Range> runs) {
    if (!region.is_packed() || !has_room) return;
    const std::uint64_t address = region.range.start;
    region.range = place_after(end, region.range);
    end = region.range.end;
    const std::uint64_t distance = region.range.start - address;
    std::vector<Range> moved_runs;
    for (const Range& run : runs) moved_runs.push_back(moved(run, distance));
    add_mapping_steps(script, image_, region, moved_runs);
    has_room = script.try_here();
    if (has_room) places_[address] = region.range.start;
  });
}

// Fresh pages are zeros already.
bool StagedMemory::load(Source source, const Digest& of_image, const Digest& of_still) const {
  std::array inputs{CheckedInput(source.image, of_image), CheckedInput(source.still, of_still)};
  Populator populator(image_, *this);
  for (const Block& block : image_.blocks) {
    if (block.packed_size == 0) continue;
    const std::optional<std::uint64_t> distance = distance_of(block);
    if (!distance) break;
    populator.populate(block.range, *distance);
    const std::span pages(reinterpret_cast<std::byte*>(block.range.start + *distance),
                          block.range.size());
    CheckedInput& input = inputs[block.is_still != 0 ? 1 : 0];
    const std::optional<ByteView> packed = input.read(block.offset, block.packed_size);
    if (!packed || !unpack_block(image_, block, *packed, pages)) return false;
  }
  return std::ranges::all_of(inputs, &CheckedInput::is_intact);
}

std::optional<std::uint64_t> StagedMemory::distance_of(const Block& block) const {
  const Region& region = *std::ranges::upper_bound(
      image_.regions, block.range.start, {}, [](const Region& each) { return each.range.end; });
  const std::optional<std::uint64_t> place = place_of(region);
  return place ? std::optional(*place - region.range.start) : std::nullopt;
}

}  // namespace tocsin::image
