# A job that Slurm preempted with CANCEL requeued itself

**Found by.** A model, testing as a user would.

**Showed.** It saved itself in its `GraceTime`, ran `scontrol requeue`, and came back.

**Cause.** At the start of that time only the steps are signalled, and the job is still RUNNING.

**Fix.** A job that has a `PreemptTime` asks for nothing, and waits for Slurm.

**Cost.** The preempting job waits for all of the `GraceTime`.

**Test.** `test_slurm_decides_what_follows_a_preemption_with_a_grace_time` in `tests/jobs/protected_runs/test_protect_requeue.py`.
