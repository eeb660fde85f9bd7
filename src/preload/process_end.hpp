#pragma once

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// Each function that replaces the process's program calls this first.
void report_exec();

}  // namespace tocsin::preload
#pragma GCC visibility pop
