// To the kernel, a file that Python gives to `exec` looks like any input. So once Python has opened
// a small file that is no module, we stand in for its `exec` and `compile`, and compare the texts
// that they get with the last few such files. What `eval` gets is taken for data.
#pragma once

#include "preload/own_libraries.hpp"

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// Whether this process is a running CPython 3.
[[nodiscard]] bool is_python();
// The calling thread has opened the file at that absolute path as `descriptor`, to read it, with or
// without Python's lock. `on_run` gets the path if Python goes on to run the file.
void watch_for_exec(int descriptor, const Path& path, void (*on_run)(const char* path));

}  // namespace tocsin::preload
#pragma GCC visibility pop
