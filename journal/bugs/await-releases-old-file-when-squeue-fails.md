# `tocsin await --job` released yesterday's file when `squeue` failed

**Found by.** A model, testing as a user would.

**Showed.** Today's job was queued, the controller timed out, and the status was 0.

**Cause.** A failure of `squeue` read as a job that had ended, and then any finished run counted.

**Fix.** A run notes its batch job, and with `--job` only that job's runs count. [Slurm's silence](../asking-slurm.md) only prolongs the wait.

**Cost.** None.

**Test.** `test_only_the_named_job_releases_a_file_whatever_slurm_says` in `tests/jobs/protected_files/test_protect_await.py`.
