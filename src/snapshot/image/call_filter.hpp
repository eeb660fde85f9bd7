// The seccomp filter of diversion.hpp. It is built by hand, since libseccomp allocates, and cannot
// test where a call comes from.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace tocsin::image {

struct CallPattern {
  // Some bit of `mask` is set in the argument's lower half. A mask of zero means no condition.
  struct Condition {
    std::uint32_t index = 0;
    std::uint32_t mask = 0;
  };

  long number = 0;
  std::array<Condition, 2> conditions{};
};

// Stops the calls that match for the tracer, unless they come from system_call() or
// call_unblocked(), or are the vDSO's or the library's own readings of the time. The filter applies
// to the calling thread, and to all that it starts.
// `data` is what the tracer is shown at each stop.
void install_call_filter(std::span<const CallPattern> patterns, std::uint32_t data);

}  // namespace tocsin::image
