#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/ids.hpp"

namespace tocsin::agent {

// Predicts the size of each process's image from its own and its workers' private memory. An
// image also has shared regions, and lacks pages of zeros. A buffer that is too small grows while
// the job is parked, and one that is too large wastes memory.
class ImageSizes {
 public:
  struct Memory {
    std::uint64_t own = 0;
    std::uint64_t of_workers = 0;

    [[nodiscard]] std::uint64_t total() const { return own + of_workers; }
  };

  // `process` is a logical id. Without `counts_new_workers`, its first image is taken to have none.
  [[nodiscard]] std::uint64_t predict(ProcessId process, Memory memory,
                                      bool counts_new_workers) const {
    const auto known = excesses_.find(process);
    if (known == excesses_.end()) return (counts_new_workers ? memory.total() : memory.own) + slack;
    return std::max<std::int64_t>(static_cast<std::int64_t>(memory.total()) + known->second, 0) +
           slack;
  }
  void record(ProcessId process, Memory memory, std::uint64_t size) {
    excesses_[process] = static_cast<std::int64_t>(size - memory.total());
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
