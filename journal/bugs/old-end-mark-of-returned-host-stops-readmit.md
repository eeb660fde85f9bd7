# A host that had missed one resume made `--readmit` give up

**Showed.** `mpiexec` said, wrongly, that the job had ended while it had no contact.

**Found by.** A model, testing as a user would.

**Cause.** The mark of an earlier stop was still on that host's disk, and named no job.

**Fix.** The notes of an end and of unsent output name their job, and count only for the launcher that started it. Only an end that is final, or SIGINT, leaves the first.

**Cost.** None.

**Test.** `test_the_end_of_an_earlier_launchers_job_does_not_stop_a_resume`, in `tests/jobs/launching/test_protect_spot_pool.py`.
