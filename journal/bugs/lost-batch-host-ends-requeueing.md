# A lost batch host ended the requeueing

**Showed.** The other nodes saved the job and exited, and it ended as TIMEOUT. Their output was lost.

**Found by.** The review of b32fbab.

**Cause.** Only the script requeued the job, and it had died.

**Fix.** The script starts a step on the last node, which requeues the job 10 s before its limit if a checkpoint has been written in this allocation. It also gives an `--output-dir`.

**Test.** In `tests/jobs/protected_runs/test_protect_slurm.py`, with `--full`, since it takes Slurm's shortest limit: `test_a_job_is_requeued_without_its_batch_host`.

**Cost.** One more step, and a second copy of the output.

**Left.** If the last node is lost too, nothing requeues the job.

Reproducers: lost-batch-host-ends-requeueing
