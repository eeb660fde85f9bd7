#pragma once

#include <atomic>
#include <new>

#include "base/error.hpp"
#include "base/mapping.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

// When the job's allocation ends. A site may change that while the job runs, so it lies in memory
// that the host's launch proxy shares with the agents that it forks.
class AllocationEnd {
 public:
  static constexpr Instant never = Instant::max();

  AllocationEnd() : memory_(Mapping::shared_with_children(sizeof *end_)) {
    if (!memory_) throw_system_error("map memory");
    end_ = new (memory_.bytes().data()) std::atomic<Instant>(never);
  }

  void set(Instant end) { *end_ = end; }
  [[nodiscard]] Instant get() const { return *end_; }

 private:
  Mapping memory_;
  std::atomic<Instant>* end_;
};

}  // namespace tocsin::agent
