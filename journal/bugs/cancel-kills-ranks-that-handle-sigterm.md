# Slurm's SIGTERM killed ranks that handle it

**Found by.** A model, testing as a user would.

**Showed.** At `scancel` each node left the job at once, and no restart file was written.

**Cause.** To a node, SIGTERM meant that it alone was to leave, and that has no grace.

**Fix.** A SIGTERM that comes from `slurmstepd` is [passed on as such](../asking-slurm.md#signals), and begins the grace.

**Cost.** A cancelled job holds its nodes until its handlers have ended, or for `KillWait`.

**Test.** `test_slurms_sigterm_begins_the_grace_too` in `tests/jobs/launching/test_signals_for_ranks.py`, and `tests/jobs/in_guests/test_slurm_cgroups.py` with the real plug-in.
