# A wrapper that ran many short commands was taken for stalled

**Showed.** With no fault, a wrapper prepared its input for longer than `--outage-timeout`, by many short and busy commands. The
job ended with 127, and blamed the file system.

**Found by.** A tester of the fix for [first-rank-stall-is-silent](first-rank-stall-is-silent.md), which caused it.

**Cause.** A process that has yet to call `MPI_Init` is waited for while it computes, but only live descendants' time was counted.

**Fix.** The time of children that have been reaped counts too.

**Test.** `test_a_wrapper_may_compute_before_mpi_init_in_many_short_commands` in `tests/jobs/faults/test_long_waits.py`.

**Cost.** A script that polls with a tenth of a core or more is waited for without limit, and is reported.

Reproducers: busy-wrapper-taken-for-stalled
