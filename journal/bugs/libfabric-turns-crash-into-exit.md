# A library of libfabric's turned a crash into an exit

**Showed.** SIGBUS while `MPI_Init` loaded libfabric ended a protected job, with no rollback.

**Found by.** The review of b32fbab.

**Cause.** `libinfinipath` installs handlers that exit with 1, and then sleeps for 0.2 s. The old handlers came back only after that.

**Fix.** Ranks that use libfabric get `IPATH_NO_BACKTRACE`, which that library heeds. The loading thread also blocks those signals meanwhile.

**Test.** `test_a_library_of_libfabrics_cannot_turn_a_crash_into_an_exit` in `tests/jobs/network/test_libfabric.py`.

**Cost.** None.

Reproducers: libfabric-turns-crash-into-exit
