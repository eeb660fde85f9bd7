#include "store/disk/disk_warnings.hpp"

#include <fmt/format.h>

#include <utility>

namespace tocsin::store {

std::vector<std::string> DiskWarnings::update(const checkpoints::Watermarks& watermarks,
                                              bool is_last) {
  std::vector<std::string> warnings;
  const bool is_failing = watermarks.flush_failure.flush > watermarks.on_disk;
  const bool was_failing = std::exchange(was_failing_, is_failing);
  if (is_failing && (is_last || !was_failing)) {
    warnings.push_back(
        fmt::format("checkpoint {} did not reach the disk: {}\n  {}",
                    watermarks.flush_failure.flush.version.label, watermarks.flush_failure.reason,
                    is_last ? "It was the last, so a new job may resume from an earlier one."
                            : "It is safe in memory, and the last good one on disk stays. The disk "
                              "will be tried again."));
  }

  const bool is_degraded = watermarks.on_disk && watermarks.degraded.flush == watermarks.on_disk;
  if (!std::exchange(was_degraded_, is_degraded) && is_degraded) {
    warnings.push_back(
        fmt::format("checkpoint {} is on disk with fewer copies than usual: {}\n"
                    "  It survives a power loss, but a new job may need all of the other disks.",
                    watermarks.on_disk.version.label, watermarks.degraded.reason));
  }
  return warnings;
}

}  // namespace tocsin::store
