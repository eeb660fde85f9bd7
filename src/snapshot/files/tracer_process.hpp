#pragma once

namespace tocsin::snapshot::files {

// The Watcher runs its own executable with this argument and the job's name, by which another
// tracer knows whose this one is, and with these three descriptors.
inline constexpr const char* tracer_command = "trace-files";
inline constexpr const char* tracer_name = "tocsin-tracer";
inline constexpr int tracer_channel = 3;
inline constexpr int tracer_enlisting_pipe = 4;
inline constexpr int tracer_offset_table = 5;

// Serves the agent until that closes the channel. Returns an exit status.
[[nodiscard]] int run_tracer();

}  // namespace tocsin::snapshot::files
