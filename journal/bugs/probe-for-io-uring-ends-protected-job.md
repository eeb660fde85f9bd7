# A probe for io_uring ended a protected job

**Problem.** Julia ended at its start under `--protect`. Its libuv asks for a ring, and would do without.

**Cause.** The tracer ended the job at `io_uring_setup` itself.

**Rule.** A facility that no checkpoint can hold, and that kernels often lack or forbid, fails with ENOSYS, and the job says so once: io_uring, `memfd_secret`, a process's own performance counters, and userfaultfd.
The last gets no notice, since libfabric asks for it in ordinary jobs. Tocsin's own userfaultfd carries the mark of `base/unwatched.hpp`.

**Not withheld.** Nearly every kernel has `io_setup`, inotify and System V IPC, so programs have no fallback. Without Landlock a program would run with no sandbox, and without AMX slower, though both work between checkpoints.

Test: `test_a_facility_that_cannot_be_saved_is_missing_and_the_job_says_so_once`.
