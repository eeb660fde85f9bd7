// The flags of Open MPI, MPICH, Intel MPI and the schedulers' launchers, so that their job scripts
// run as they are. One that changes placement, binding or output is honoured, or refused with what
// to use instead. Only those that tune another MPI's insides are ignored.
#pragma once

#include <string_view>
#include <vector>

#include "launch/flags.hpp"
#include "launch/layout.hpp"
#include "launch/options.hpp"

namespace tocsin::launch {

// What the flags before one program say about that program alone.
struct ProgramFlags {
  RankRequest request;
  agent::AppContext context;
};

struct FlagTargets {
  RunOptions& options;
  LayoutRequest& layout;
  ProgramFlags& program;  // The one whose flags are being read.
};

// The flags keep the references in `targets`.
[[nodiscard]] std::vector<Flag> foreign_flags(FlagTargets targets);

// Reads a value such as `socket`, `core:overload-allowed` or MPICH's `core:4`. Throws Error.
void apply_bind_to(std::string_view value, Binding& binding);

}  // namespace tocsin::launch
