#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace tocsin::agent {

// Tells whether this machine's network interfaces are moving much data, whoever sends it.
class PortMeter {
 public:
  // Over the latest second that has been measured. Call it a few times a second.
  [[nodiscard]] bool is_busy(Instant now);

 private:
  Instant sampled_at_;
  std::uint64_t bytes_ = 0;
  bool is_busy_ = false;
};

}  // namespace tocsin::agent
