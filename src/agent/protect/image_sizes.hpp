#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

#include "base/ids.hpp"
#include "base/image_tally.hpp"

namespace tocsin::agent {

// What one host's processes take of its memory, and of each checkpoint.
struct HostLoad {
  std::uint64_t memory = 0;
  std::uint64_t stored = 0;
  std::uint64_t unmeasured = 0;           // The part of `stored` that may yet pack to nothing.
  std::uint64_t column_max = UINT64_MAX;  // As in checkpoints::ShardPlan.

  // Whether the other hosts, which know `told`, need to hear of this.
  [[nodiscard]] bool is_far_from(const HostLoad& told) const;
  static auto fields(auto& self) {
    return std::tie(self.memory, self.stored, self.unmeasured, self.column_max);
  }
};

// Predicts each process's next image from its last, and from how its private memory has changed
// since. A buffer that is too small grows while the job is parked, and one that is too large wastes
// memory.
class ImageSizes {
 public:
  struct Memory {
    std::uint64_t own = 0;
    std::uint64_t of_workers = 0;

    [[nodiscard]] static Memory of(pid_t rank);
    [[nodiscard]] std::uint64_t total() const { return own + of_workers; }
  };
  struct Record {
    std::uint64_t memory = 0;  // The total at the time.
    ImageTally tally;
    std::uint64_t still_waste = 0;  // What the image did not use of its still segment.
    bool lacks_workers = false;     // The rank has only measured itself.
  };

  // `process` is a logical id. Without `counts_new_workers`, its first image is taken to have none.
  [[nodiscard]] HostLoad predict(ProcessId process, Memory memory, bool counts_new_workers) const;
  [[nodiscard]] Record last(ProcessId process) const {
    return records_.contains(process) ? records_.at(process) : Record{};
  }
  void record(ProcessId process, const Record& record) { records_[process] = record; }

  // A host holds parity for the others, so its plan depends on these two.
  [[nodiscard]] std::uint64_t of_fullest_host() const { return of_fullest_host_; }
  [[nodiscard]] std::uint64_t column_max() const { return column_max_; }
  void record_hosts(const std::map<NodeId, HostLoad>& loads);

 private:
  std::map<ProcessId, Record> records_;
  std::uint64_t of_fullest_host_ = 0;
  std::uint64_t column_max_ = UINT64_MAX;
};

}  // namespace tocsin::agent
