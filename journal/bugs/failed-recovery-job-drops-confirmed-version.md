# A job of recovery.h that failed dropped its newest checkpoint

**Showed.** Version 3 was confirmed in memory. The job ended by an error, an abort, a crash loop or a plain `MPI_Finalize`, and the next restored version 1.

**Found by.** A second outside check (model-run).

**Cause.** Only a successful `tocsin_recover` asked for the last flush. The agents did so only under `--protect`.

**Fix.** The agents hold the end of every job whose store has a folder, until the newest confirmed version is there. They do not if the folder is what has stopped the job, or after SIGINT.

**Test.** `test_a_job_that_is_stopped_first_writes_its_newest_version` in `tests/jobs/checkpoints/test_flushing_again.py`.

**Cost.** Such a job ends later by one flush, or by 30 s if its disk has stalled.

Reproducers: failed-recovery-job-drops-confirmed-version
