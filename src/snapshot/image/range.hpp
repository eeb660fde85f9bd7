#pragma once

#include <cstddef>
#include <cstdint>

namespace tocsin::image {

inline constexpr std::uint64_t page_size = 4096;

[[nodiscard]] constexpr std::uint64_t round_up_to_page(std::uint64_t number) {
  return (number + page_size - 1) & ~(page_size - 1);
}

// The addresses from `start` up to, but not including, `end`.
struct Range {
  std::uint64_t start = 0;
  std::uint64_t end = 0;

  // The whole pages that hold these bytes.
  [[nodiscard]] static Range of(const void* first, std::size_t size) {
    const auto address = reinterpret_cast<std::uint64_t>(first);
    return {address & ~(page_size - 1), round_up_to_page(address + size)};
  }

  [[nodiscard]] std::uint64_t size() const { return end - start; }
  [[nodiscard]] void* pointer() const { return reinterpret_cast<void*>(start); }
  [[nodiscard]] bool contains(std::uint64_t address) const {
    return start <= address && address < end;
  }
  [[nodiscard]] bool contains(Range other) const {
    return start <= other.start && other.end <= end;
  }
  [[nodiscard]] bool overlaps(Range other) const { return start < other.end && other.start < end; }
  friend bool operator==(const Range&, const Range&) = default;
};

}  // namespace tocsin::image
