#pragma once

#include "base/log_event.hpp"

namespace tocsin {

// This node has done its part in a phase of a checkpoint or of a rollback (docs/events.md).
[[nodiscard]] inline LogEvent phase_event(std::string name) {
  return {"phase", "", {{"name", std::move(name)}}};
}

}  // namespace tocsin
