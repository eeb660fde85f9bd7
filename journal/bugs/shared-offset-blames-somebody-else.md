# Nodes that wrote at one offset together were taken for somebody else

**Showed.** Ranks of two `--local-nodes` wrote to a file that `mpiexec` had inherited. The next rollback ended the job: somebody else had changed it.

**Found by.** `test_the_caller_goes_on_where_a_job_that_has_rolled_back_has_ended`, which failed in about one run of 14.

**Cause.** Both tracers read the same offset before either write. The second write then went further than its record allowed.

**Fix.** If a file is longer after a write than that write explains, the tracer reads the offset again. If it has been pushed on, those bytes count as appended.

**Test.** That test, and `test_nodes_that_write_at_one_offset_together_are_not_taken_for_somebody_else`, in `tests/jobs/protected_files/test_protect_inherited_files.py`.

**Cost.** One more read of `/proc` for a write that is not at the end of a file which has grown since the checkpoint.

**Left.** Such writes that race over old contents are [mended too](offset-moved-by-job-or-caller.md). By reading: what the caller writes at that offset in the same instant can pass for the job's.

Reproducers: none
