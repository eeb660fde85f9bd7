#include "snapshot/family/holdings.hpp"

#include <fcntl.h>

#include "base/unwatched.hpp"
#include "snapshot/image/same_description.hpp"

namespace tocsin::snapshot::family {
namespace {

std::array<image::Inode, 1 << 16> own_inodes;

void find_shared_descriptions(std::span<Holding> holdings, std::size_t own_index) {
  Holding& own = holdings[own_index];
  own.description = static_cast<int>(own_index);
  for (Holding& other : std::ranges::equal_range(holdings, own.file, {}, &Holding::file)) {
    if (other.description == Holding::unknown &&
        image::have_same_description(own.inode, own.number, other.pid, other.number))
      other.description = own.description;
  }
}

}  // namespace

image::MaybeObstacle examine_holdings(const Briefing& briefing,
                                      std::span<const image::Inode>& shared) {
  shared = {};
  if (briefing.holding_count == 0) return std::nullopt;
  const image::raw::File file(image::raw::open(briefing.holdings_file.data(), O_RDWR | O_CLOEXEC));
  if (file.get() < 0) return image::cannot("open ", briefing.holdings_file.data());
  const std::size_t size = briefing.holding_count * sizeof(Holding);
  void* const memory = image::raw::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                        MAP_SHARED | unwatched_mapping_flags, file.get(), 0);
  if (memory == MAP_FAILED) return image::cannot("map memory for saving itself");

  const std::span holdings(static_cast<Holding*>(memory), briefing.holding_count);
  std::size_t count = 0;
  for (std::size_t index = 0; index < holdings.size() && count < own_inodes.size(); ++index) {
    if (holdings[index].pid != image::start.pid) continue;
    own_inodes[count++] = holdings[index].inode;
    if (holdings[index].description == Holding::unknown) find_shared_descriptions(holdings, index);
  }
  image::raw::munmap(memory, size);
  shared = std::span(own_inodes).first(count);
  if (count < own_inodes.size()) return std::nullopt;
  return image::passing(
      "shares {} open files or more with the processes beside it; have it close some", count);
}

}  // namespace tocsin::snapshot::family
