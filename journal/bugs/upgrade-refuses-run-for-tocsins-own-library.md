# After an upgrade, a run was sometimes refused for Tocsin's own library

**Showed.** A stopped run was handed over to its kept copy, which said that somebody had replaced `libmpi.so.12`. On a61e0e5b the script met that at its 46th stop, and at its 7th.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** A save opens each mapped library for a moment, to hash it. The tracer lists the rank's descriptors at the same time, and took that one for an open input of the program's.

**Fix.** The save opens them with `unwatched_open_flags`, and the tracer leaves such a descriptor out. A run of 0.3.0 may have the false record already, so the hand-over gives that release `--same-files` for its own libraries.

**Test.** `test_a_library_that_a_save_had_open_is_no_input_of_the_run` in `tests/jobs/protected_runs/test_protect_upgrades.py`. It holds a descriptor with those flags open, in place of the race. The reproducer now held for 102 stops of 102.

**Cost.** Two more reads of `/proc` at a checkpoint, for each file that a process has both open and mapped.

Reproducers: upgrade-refuses-run-for-tocsins-own-library
