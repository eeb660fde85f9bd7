# A program that failed with 85 passed for a job that had been saved

**Showed.** `MPI_Abort(85)`, which is one of PETSc's errors, gave the status of a saved job. `examples/protect.sbatch` requeued that failure for ever, and the next run repeated output without the line that marks a rollback.

**Found by.** An independent tester of the operator's tools.

**Cause.** The program's status was passed on unchanged, and the agent and the launcher then believed it too.

**Fix.** In a job that can be saved to disk, a program's own 85 becomes 1. The message still names the 85.

**Test.** `test_a_program_that_fails_with_85_does_not_pass_for_saved`.

**Cost.** For that one number, such a job's status is not the program's.

Reproducers: `abort-85-passes-for-a-saved-job`.
