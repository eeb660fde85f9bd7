#include "snapshot/image/split_mappings.hpp"

#include <sys/mman.h>

#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

// Calls `visit(mapping, part)` for each mapping that has a part of `whole`, in order of address.
void for_each_part(Range whole, const auto& visit) {
  LineReader lines("/proc/thread-self/maps");
  while (const auto line = whole.size() > 0 ? lines.next() : std::nullopt) {
    const MapsLine mapping = parse_maps_line(*line);
    const Range range = mapping.region.range;
    if (range.start >= whole.end) return;
    if (range.end <= whole.start) continue;
    const Range part{std::max(range.start, whole.start), std::min(range.end, whole.end)};
    visit(mapping, part);
    whole.start = part.end;
  }
}

// All parts of one mapping agree in this.
auto nature_of(const MapsLine& mapping) {
  const Region& region = mapping.region;
  return std::tuple(
      region.kind, region.protection, region.flags, mapping.inode,
      region.kind == Region::Kind::file ? region.file_offset - region.range.start : 0);
}

// Empty unless `whole` consists of several parts that are alike.
std::optional<Range> find_last_part(Range whole) {
  std::optional<decltype(nature_of({}))> nature;
  Range last{whole.start, whole.start};
  for_each_part(whole, [&](const MapsLine& mapping, Range part) {
    if (!nature) nature = nature_of(mapping);
    if (part.start == last.end && nature == nature_of(mapping)) last = part;
  });
  return last.start > whole.start && last.end == whole.end ? std::optional(last) : std::nullopt;
}

}  // namespace

long remap_as_one(const SystemCall& call) {
  const long result = tocsin_system_call(&call);
  if (result != -EFAULT) return result;
  const std::uint64_t address = call.arguments[0];
  const std::uint64_t old_size = round_up_to_page(call.arguments[1]);
  const std::uint64_t new_size = round_up_to_page(call.arguments[2]);
  const std::uint64_t flags = call.arguments[3];
  const Range kept{address, address + std::min(old_size, new_size)};
  const std::optional<Range> last = find_last_part(kept);
  if (!last) return result;
  const std::uint64_t grown_size = address + new_size - last->start;

  auto target = static_cast<long>(call.arguments[4]);
  if (flags == 0 || flags == MREMAP_MAYMOVE) {
    const long grown = system_call(SYS_mremap, last->start, last->size(), grown_size, 0);
    if (grown >= 0) return static_cast<long>(address);
    if (flags == 0) return grown;
  }
  if ((flags & MREMAP_FIXED) == 0) {
    target = system_call(SYS_mmap, 0, new_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (target < 0) return target;
  }
  const auto move = [&](Range part, std::uint64_t size) {
    return system_call(SYS_mremap, part.start, part.size(), size, flags | MREMAP_FIXED,
                       target + (part.start - address));
  };
  // Only this move needs more memory, so it comes first, and a refusal changes nothing.
  long moved = move(*last, grown_size);
  if (moved < 0) {
    if ((flags & MREMAP_FIXED) == 0) system_call(SYS_munmap, target, new_size);
    return moved;
  }
  for_each_part({address, last->start}, [&](const MapsLine&, Range part) {
    moved = std::min(moved, move(part, part.size()));
  });
  if (old_size > new_size) system_call(SYS_munmap, kept.end, old_size - new_size);
  return moved < 0 ? moved : target;
}

}  // namespace tocsin::image
