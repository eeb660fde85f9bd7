#pragma once

#include <span>

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// Tells the agent that this process is about to execute `file`, which may be a wrapper that loads
// no library of ours (agent/code/wrapper_watch.hpp). It is safe after vfork.
void report_command(const char* file, std::span<char* const> arguments);

}  // namespace tocsin::preload
#pragma GCC visibility pop
