// An idle chmod, or a link that comes and goes, moves a file's ctime and nothing else. So does an
// edit whose time is put back. Only the file's bytes tell them apart.
#pragma once

#include "base/time.hpp"
#include "snapshot/files/journal/records.hpp"

namespace tocsin::snapshot::files {

// Of all of the file behind `handle`. Empty if it cannot be read, or is no longer in that state.
[[nodiscard]] std::optional<std::uint64_t> checksum_of_file(int handle, const InodeState& state);

// The job's calls wait while the tracer reads, so this limits how much it does.
class ChecksumBudget {
 public:
  // As `checksum_of_file`, but empty also if the file is too large for now.
  [[nodiscard]] std::optional<std::uint64_t> checksum_of(int handle, const InodeState& state);

 private:
  Instant in_debt_until_;
};

}  // namespace tocsin::snapshot::files
