#pragma once

#include <optional>

#include "messaging/spawn/newcomers.hpp"

namespace tocsin::mpi {

// What MPI_Init found waiting for a spawned process, until the call that it is meant for takes it.
[[nodiscard]] inline std::optional<messaging::Arrival>& arrival() {
  // Never destroyed, like the engine.
  static auto* const held = new std::optional<messaging::Arrival>;
  return *held;
}

}  // namespace tocsin::mpi
