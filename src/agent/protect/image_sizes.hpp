#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/ids.hpp"

namespace tocsin::agent {

// Predicts the size of each process's image from its private memory, which /proc tells at once. An
// image also has shared regions, and lacks pages of zeros. A buffer that is too small grows while
// the job is parked, and one that is too large wastes memory.
class ImageSizes {
 public:
  // `process` is a logical id.
  [[nodiscard]] std::uint64_t predict(ProcessId process, std::uint64_t memory) const {
    const auto known = excesses_.find(process);
    const std::int64_t excess = known != excesses_.end() ? known->second : 0;
    return std::max<std::int64_t>(static_cast<std::int64_t>(memory) + excess, 0) + slack;
  }
  void record(ProcessId process, std::uint64_t memory, std::uint64_t size) {
    excesses_[process] = static_cast<std::int64_t>(size - memory);
  }

 private:
  static constexpr std::int64_t slack = 1 << 20;

  std::map<ProcessId, std::int64_t> excesses_;  // Of its last image over its memory.
};

}  // namespace tocsin::agent
