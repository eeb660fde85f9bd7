# A close after a death set the shared pointer back

**Showed.** A rank was killed. A survivor wrote by the shared pointer and closed the file. Another survivor's first shared write then succeeded, at offset 0, over that record.

**Found by.** An independent tester of the clients and connectors.

**Cause.** A close that fails waits for nobody, and yet removed the pointer's hidden file. A rank that had not opened that file made a new one.

**Fix.** A close that fails for a death or a revoke leaves the hidden file, and the agent removes it when the job ends.

**Test.** `test_the_shared_pointer_outlasts_a_close_that_a_death_has_failed` in `tests/jobs/mpi/test_file_io.py`.

**Cost.** The hidden file stays longer, and the agent keeps one path for each such close.

**Left.** With `--protect --checkpoint-dir` the agent removes no hidden file, so that of a file which the program has revoked stays.

Reproducers: close-after-death-resets-shared-pointer
