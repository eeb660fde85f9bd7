// The system calls that can change a file, and what each one means.
#pragma once

#include <functional>
#include <span>

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {

struct WatchedCall {
  // Which of its uses the filter traps.
  enum class When {
    always,
    unless_marked,
    unless_covered_pipe,
    mapping_is_shared,
    makes_writable,
    changes_file,
    lock_is_set
  };
  // Empty if the call changes nothing. Throws Error if its change could not be undone.
  using Decoder = std::optional<change::Change> (*)(const Tracee&);

  long number = 0;
  Decoder decode = nullptr;
  When when = When::always;
};

[[nodiscard]] std::span<const WatchedCall> watched_calls();

}  // namespace tocsin::snapshot::files
