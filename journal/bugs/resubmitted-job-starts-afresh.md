# A job that was submitted again started afresh

**Showed.** A cancelled job said to run the same command again. That began at step 0, and truncated the saved run's output.

**Found by.** The review of b32fbab.

**Cause.** `examples/protect.sbatch` named the folder after Slurm's job id.

**Fix.** It names it after the program, its arguments, `-x`, `--wdir`, `--export` and the index in an array. Other flags of `mpiexec` may change from one submission to the next.
With another number of nodes the name is the same, so the job is refused and destroys nothing.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_a_cancelled_job_that_is_submitted_again_goes_on`.

**Cost.** A command that has finished is not run again until its folder is removed.

Reproducers: resubmitted-job-starts-afresh
