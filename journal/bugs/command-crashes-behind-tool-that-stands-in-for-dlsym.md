# A command crashed behind a tool that stands in for `dlsym`

**Showed.** `system` died of SIGSEGV. The reproducer is `command-crashes-behind-tool-that-stands-in-for-dlsym`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** By reading, `job_variables.cpp` asks plain `dlsym` for the next function, and gets its own. `next_definition` would serve, but lacks the versions of `execvpe` and `posix_spawn`.

**Fix.** It uses `next_definition`, which now knows those versions too, and tries the newest first: the old `posix_spawn` would give a file without a `#!` line to a shell. 0.3.0 crashed too.

**Test.** `test_commands_start_behind_a_tool_that_stands_in_for_dlsym` in `tests/jobs/binaries/test_opened_libraries.py`.
