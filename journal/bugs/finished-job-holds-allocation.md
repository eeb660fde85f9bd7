# A job that finished without its batch host held its nodes

**Showed.** Under `examples/protect.sbatch`, the batch host died and the job went on to its end. Slurm kept the idle nodes until the time limit, and then called the job TIMEOUT.

**Found by.** The review of b32fbab.

**Cause.** Slurm waits for the script, which had died. The step that stands by for it slept until the limit.

**Fix.** That step looks once a minute. If the job has finished and Slurm has taken the batch host out of the allocation, it requeues the job. The next run says "already finished", and Slurm records success.

**Test.** `test_a_job_that_finishes_without_its_batch_host_gives_up_its_nodes` in `tests/jobs/protected_runs/test_protect_slurm.py`, with `--full`.

**Cost.** One `scontrol show job` a minute.

**Left.** A job that fails after that loss, or has a script of its own, still holds its nodes. docs/clusters.md says so.
