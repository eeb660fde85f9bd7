#pragma once

namespace tocsin::snapshot::files {

// A tracer is the agent's own executable, run with this argument and then the job's name. An undo
// reads them to tell this job's tracers from other programs that have a file open.
inline constexpr const char* tracer_command = "trace-files";
inline constexpr const char* tracer_name = "tocsin-tracer";

}  // namespace tocsin::snapshot::files
