# A rollback hung if the job had inherited about 280 files

**Showed.** No rank started again. The reproducer is `many-inherited-files-hang-rollback`.

**Found by.** The outside check of 3982b716, on scale (model-run).

**Cause.** The agents of a machine keep such files as messages in one socket, whose buffer held 278.

**Fix.** Each message is now another socket with up to 24 files. Beyond 6,144 the agent fails at once, and a job with 1,024 is refused at its first checkpoint as before.

**Test.** `test_a_job_may_inherit_hundreds_of_files` in `tests/jobs/protected_processes/test_protect_sizes.py`.

**Cost.** None.
