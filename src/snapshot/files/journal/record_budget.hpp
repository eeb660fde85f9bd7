#pragma once

#include <map>
#include <span>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// Limits the undo records that are kept only for a checkpoint's age to 16 MiB, and to a 64th of the
// bytes and inodes that their disks have free. Each file counts as 4 KiB at least.
class RecordBudget {
 public:
  // Returns the lowest version, `first` or above, whose records up to the version `end` fit.
  // Nobody may be adding to those. Throws Error.
  [[nodiscard]] std::uint64_t affordable_from(std::span<const Journal* const> journals,
                                              std::uint64_t first, std::uint64_t end);

 private:
  std::map<std::uint64_t, double> shares_;  // Of the budget, by version. Each is measured once.
};

}  // namespace tocsin::snapshot::files
