#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace tocsin::messaging {

// Decides what a process does when it has looked for work and found none.
class Patience {
 public:
  enum class Step { spin, yield, sleep };

  // `idle` is how long it has found none. `crowded` says that others need its core.
  [[nodiscard]] Step next_step(Instant now, Duration idle, bool crowded);
  void on_yielded(Instant before, Instant after);

 private:
  Instant last_yield_;
  Instant no_yield_until_;
};

}  // namespace tocsin::messaging
