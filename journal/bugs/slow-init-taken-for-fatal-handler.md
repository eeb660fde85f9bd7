# A slow MPI_Init was taken for a program that handles no errors

**Showed.** On a busy machine, under libfabric, a rank died before `MPI_Init`. The job would have repaired itself, but ended with 137, saying that its error handler was `MPI_ERRORS_ARE_FATAL`.

**Found by.** `test_deaths_at_awkward_moments`, which failed once.

**Cause.** After a death, a program has a second to set another handler. That second began when a rank reached its agent, early in `MPI_Init`, and loading libfabric took longer.

**Fix.** It begins when `MPI_Init` returns, and stands still while the agent gets no core.

**Test.** `test_a_slow_init_is_not_taken_for_a_program_that_handles_no_errors` in `tests/jobs/checkpoints/test_repair.py`.

**Cost.** Such a job that does not handle errors ends 0.1 s later. The board's records have changed.

Reproducers: none
