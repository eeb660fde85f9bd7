#pragma once

#include "snapshot/files/tracer_name.hpp"

namespace tocsin::snapshot::files {

// The descriptors that the Watcher gives to the tracer's process.
inline constexpr int tracer_channel = 3;
inline constexpr int tracer_enlisting_pipe = 4;
inline constexpr int tracer_offset_table = 5;

// Serves the agent until that closes the channel. Returns an exit status.
[[nodiscard]] int run_tracer();

}  // namespace tocsin::snapshot::files
