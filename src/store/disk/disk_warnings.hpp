#pragma once

#include <string>
#include <vector>

#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::store {

// A failed flush does not stop the job, so without a warning a full disk would be noticed only
// after a power failure. Each trouble is told once, until it has passed.
class DiskWarnings {
 public:
  // `is_last` says that no flush will follow.
  [[nodiscard]] std::vector<std::string> update(const checkpoints::Watermarks& watermarks,
                                                bool is_last = false);

 private:
  bool was_failing_ = false;
  bool was_degraded_ = false;
};

}  // namespace tocsin::store
