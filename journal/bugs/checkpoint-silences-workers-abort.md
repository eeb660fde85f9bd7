# After a checkpoint, a forked worker's `MPI_Abort` no longer ended the job

**Showed.** Only the worker exited, and the job ended with 0. The reproducer is `checkpoint-silences-workers-abort`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** A checkpoint put `/dev/null` in place of all the library's descriptors in a worker, and so also of its channel to the agent.

**Fix.** The worker keeps the channel, and a restored worker is given the new one under the old number. It still loses the library's other descriptors, which it never uses. Keeping those was considered: the tracer cannot see their mark, so each connection of the rank would count as a file that all its workers share.

**Test.** `test_a_saved_worker_can_still_abort_the_job` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** None.
