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

  // All hosts choose where images go by the fullest one. Otherwise a host with small ranks would
  // keep its own in memory, and need room for their parity on hosts that have none.
  [[nodiscard]] std::uint64_t of_fullest_host() const { return of_fullest_host_; }
  void record_hosts(const std::map<NodeId, std::uint64_t>& bytes_of_host) {
    of_fullest_host_ = 0;
    for (const auto& [host, bytes] : bytes_of_host)
      of_fullest_host_ = std::max(of_fullest_host_, bytes);
  }

 private:
  static constexpr std::int64_t slack = 1 << 20;

  std::map<ProcessId, std::int64_t> excesses_;  // Of its last image over its memory.
  std::uint64_t of_fullest_host_ = 0;
};

}  // namespace tocsin::agent
