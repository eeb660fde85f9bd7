#pragma once

#include <atomic>
#include <cstdint>
#include <future>
#include <vector>

namespace tocsin::sim {

// Calls `work(index)` for each index below `count`, on `jobs` threads. Passes on what it throws.
void for_each_in_parallel(std::uint64_t count, unsigned jobs, const auto& work) {
  std::atomic<std::uint64_t> next = 0;
  std::vector<std::future<void>> workers(jobs);
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::uint64_t index = next++; index < count; index = next++) work(index);
    });
  }
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace tocsin::sim
