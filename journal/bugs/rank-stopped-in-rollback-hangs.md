# Nobody watched a wrapper, or a program that was being restored

**Showed** SIGSTOP to either hung the job for ever, in silence.

**Found by.** The review of b32fbab.

**Cause** A process had one stall detector, which watched the program from `MPI_Init` on, and ignored its wrapper meanwhile.

**Fix** There is one for each, and the program's begins when the restorer has forked it.

**Test** `test_a_fault_behind_a_wrapper_begins_the_rollback_again` and `test_a_wrapper_that_stays_stopped_is_killed` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** A wrapper that stays stopped for `--stall-timeout` now costs its rank, even if the program was running.

Reproducers: rank-stopped-in-rollback-hangs, stopped-wrapper-hangs-job
