// The seccomp filter of diversion.hpp. It is built by hand, since libseccomp allocates, and cannot
// test where a call comes from.
#pragma once

#include <linux/filter.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

struct CallPattern {
  // The bits of `mask` in the argument's lower half are `value`, or without one, not all zero. A
  // mask of zero means no condition.
  struct Condition {
    std::uint32_t index = 0;
    std::uint32_t mask = 0;
    std::optional<std::uint32_t> value;
  };

  [[nodiscard]] bool matches(const SystemCall& call) const;

  long number = 0;
  std::array<Condition, 2> conditions{};
  bool passes_if_marked = false;  // See base/unwatched.hpp.
};

// Stops the calls that match for the tracer, unless they come from system_call() or
// call_unblocked(), or are the vDSO's or the library's own readings of the time. The filter applies
// to all threads of the process, and to all that they start.
// `data` is what the tracer is shown at each stop.
void install_call_filter(std::span<const CallPattern> patterns, std::uint32_t data);
// The same for a process that has no translator. Its calls from system_call() stop too.
[[nodiscard]] std::vector<sock_filter> call_filter_for_other(std::span<const CallPattern> patterns);

}  // namespace tocsin::image
