# An `exec` after the last session failed the job

**Showed.** A program called `exec` after its last `MPI_Session_finalize`. The job ended with 1, "without calling MPI_Finalize".

**Found by.** An outside check of the MPI calls (model-run).

**Cause.** Such a process left the job only in an exit handler, which `exec` skips.

**Fix.** It also leaves just before an `exec`, of which the preloaded library tells it.

**Not taken.** To let the agent excuse the end. Its peers may still need the process, for a published name or a resent packet.

**Test.** `test_a_program_may_execute_another_after_its_last_session` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** The `exec` waits for the other ranks, as `MPI_Finalize` does. If it fails, no new session can begin.

Reproducers: exec-after-last-session-fails-job
