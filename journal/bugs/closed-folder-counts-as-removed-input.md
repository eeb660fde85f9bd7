# An input in a folder that the job had closed counted as removed

**Showed.** The job ran `chmod 644` on a folder in which it had read a file. The next rollback ended it with "somebody else has removed".

**Found by.** A model, testing as a user would.

**Cause.** Any failed look-up counted as an absence.

**Fix.** Only `ENOENT` and `ENOTDIR` do. After any other error the file is looked at again after the undo.

**Test.** `test_a_way_that_the_job_has_itself_closed_is_nobody_elses_doing`.
