#pragma once

#include <map>
#include <string>

#include "agent/protect/image_store.hpp"

namespace tocsin::agent {

// Decides whether a checkpoint may carry this host's local files (carried_shards.hpp).
//
// A job of one host needs them only if it resumes after its disk has been cleaned. So if they keep
// a checkpoint from fitting into --checkpoint-dir, the next is taken without them. That takes a
// stop, or files of over twice the size that has fitted before: a disk may be full only for now.
class CarryLimit {
 public:
  struct Candidate {
    store::Stamp stamp = 0;
    std::uint64_t carried_bytes = 0;
    std::uint64_t image_bytes = 0;  // Of this host's processes.
    bool is_only_host = false;
    bool precedes_stop = false;
  };

  explicit CarryLimit(const ImageStore& store) : store_(store) {}

  [[nodiscard]] bool admits(const Candidate& candidate);
  // The flush of that version has failed for `reason`. Returns whether its carried files may be the
  // cause, in which case the next checkpoint leaves them out.
  bool blame(store::Stamp stamp, const std::string& reason);

 private:
  struct Burden {
    std::uint64_t bytes = 0;
    bool may_be_dropped = false;
  };

  const ImageStore& store_;
  std::map<store::Stamp, Burden> burdens_;  // Of the versions that are not yet on disk.
  store::Stamp blamed_ = 0;                 // The newest of those that has found no room.
  std::uint64_t fitted_bytes_ = 0;          // In the last that has reached the disk with its files.
};

}  // namespace tocsin::agent
