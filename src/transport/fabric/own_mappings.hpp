#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/wire.hpp"

namespace tocsin::transport {

struct AddressRange {
  std::uintptr_t start = 0;
  std::uintptr_t end = 0;

  [[nodiscard]] static AddressRange of(ByteView bytes) {
    const auto first = reinterpret_cast<std::uintptr_t>(bytes.data());
    return {first, first + bytes.size()};
  }
  [[nodiscard]] std::size_t size() const { return end - start; }
  [[nodiscard]] bool contains(AddressRange other) const {
    return start <= other.start && other.end <= end;
  }
  [[nodiscard]] bool overlaps(AddressRange other) const {
    return start < other.end && other.start < end;
  }
};

struct OwnMapping {
  AddressRange range;
  std::string path;                // Empty for anonymous memory.
  bool is_private_memory = false;  // Neither shared nor of a file, like the heap and the stack.
};

// `line` is like "7f3a1000-7f3a2000 -w-s 00000000 00:05 412   /dev/infiniband/uverbs0".
[[nodiscard]] OwnMapping parse_mapping(const std::string& line);
// The lines of /proc/self/maps that overlap `wanted`, in order.
[[nodiscard]] std::vector<OwnMapping> own_mappings(AddressRange wanted = {0, UINTPTR_MAX});

}  // namespace tocsin::transport
