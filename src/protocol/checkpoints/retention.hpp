#pragma once

#include <functional>
#include <utility>

#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::checkpoints {

// Decides when a node drops the shards of a version. Each confirmation and each rollback takes
// effect once, because the program may load an older or an abandoned version from disk afterwards.
class Retention {
 public:
  // Returns which versions are to be dropped now. The function refers to `watermarks`.
  [[nodiscard]] std::function<bool(const Version&)> advance(const Watermarks& watermarks) {
    const Version& confirmed = watermarks.in_memory.version;
    const bool is_newly_confirmed = std::exchange(confirmed_, confirmed) != confirmed;
    // A rollback that is still spreading may keep a version that the one before it abandoned.
    const bool is_newly_settled =
        watermarks.is_rollback_settled() &&
        std::exchange(rollback_, watermarks.rollback.next) != watermarks.rollback.next;
    const bool has_branched =
        std::exchange(revision_, watermarks.history.revision) != watermarks.history.revision;
    return [=, &watermarks](const Version& version) {
      return (is_newly_confirmed && version < watermarks.in_memory.version) ||
             (is_newly_settled && watermarks.is_abandoned(version)) ||
             (has_branched && watermarks.history.voids(version));
    };
  }

 private:
  Version confirmed_;
  Stamp rollback_ = 0;
  std::uint32_t revision_ = 0;
};

}  // namespace tocsin::checkpoints
