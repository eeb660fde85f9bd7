#include "snapshot/image/draft.hpp"

#include <algorithm>

#include "snapshot/image/raw.hpp"

namespace tocsin::image {

namespace {

constinit std::array<std::size_t, 6> capacities{1 << 14, 1 << 20, 1 << 12,
                                                1 << 12, 1 << 12, 1 << 24};

}  // namespace

// The kernel fills no locked mapping that has no access.
void* map_sparse(std::size_t size) {
  void* const memory =
      raw::mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  system_call(SYS_munlock, memory, size);
  raw::madvise(memory, size, MADV_NOHUGEPAGE);
  if (raw::mprotect(memory, size, PROT_READ | PROT_WRITE) == 0) return memory;
  raw::munmap(memory, size);
  return nullptr;
}

void Draft::for_each_table(const auto& visit) {
  auto* capacity = capacities.begin();
  const auto visit_all = [&](auto&... tables) { (visit(tables, *capacity++), ...); };
  visit_all(regions, runs, mapped_files, open_files, open_inodes, blob);
}

std::unique_ptr<Draft, Draft::Unmap> Draft::create() {
  std::uint64_t size = sizeof(Draft);
  Draft().for_each_table(
      [&]<typename T>(Table<T>&, std::size_t capacity) { size += capacity * sizeof(T); });
  void* const memory = map_sparse(size);
  if (memory == nullptr) return nullptr;
  std::unique_ptr<Draft, Unmap> draft(new (memory) Draft);
  draft->area = Range::of(memory, size);
  void* next = draft.get() + 1;
  draft->for_each_table([&]<typename T>(Table<T>& table, std::size_t capacity) {
    table.room_ = {static_cast<T*>(next), capacity};
    table.shrink_to(0);
    next = table.room_.data() + capacity;
  });
  return draft;
}

bool Draft::has_overflowed() {
  bool has_any = false;
  for_each_table([&](const auto& table, std::size_t) { has_any |= table.has_overflowed(); });
  return has_any;
}

bool Draft::enlarge_successors() {
  bool fits = true;
  for_each_table([&](const auto& table, std::size_t& capacity) {
    fits &= table.wanted_count_ <= UINT32_MAX;
    if (table.has_overflowed())
      capacity = std::min<std::size_t>(2 * table.wanted_count_, UINT32_MAX);
  });
  return fits;
}

Slice Draft::add_bytes(std::span<const std::byte> bytes) {
  const Slice slice = add_room(bytes.size());
  std::ranges::copy(bytes.first(slice.size), at(slice));
  return slice;
}

Slice Draft::add_room(std::size_t size) {
  const std::size_t offset = blob.size();
  blob.extend(size);
  return since(offset);
}

Slice Draft::since(std::size_t offset) const {
  return {static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(blob.size() - offset)};
}

}  // namespace tocsin::image
