#pragma once

#include "agent/children/input_digest.hpp"
#include "base/time.hpp"

namespace tocsin::launch {

// Whether standard input differs from what an earlier run was given (agent::InputRecord). It waits
// for a pipe to bring as much, and throws Error after `patience` without a byte. No input at all
// is no difference, since a job that resumes often needs none.
//
// It takes from a pipe only if `earlier` is longer than `InputDigest::head_size`. If the same input
// `is_needed` afterwards, another pipe then takes its place, which brings all of it again.
[[nodiscard]] bool has_other_input(agent::InputDigest earlier, bool is_needed, Duration patience);

}  // namespace tocsin::launch
