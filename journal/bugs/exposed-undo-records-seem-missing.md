# Undo records that others could read were reported as missing

**Showed.** After `chmod g+r` on a stopped run's `.tocsin-undo-*`, a resume was always refused. But the message sometimes said that the records were missing, and advised `--adopt-files`, which does not help.

**Found by.** `test_a_job_does_not_resume_while_its_undo_records_are_away`, with sanitized agents.

**Cause.** `mpiexec` does not read a journal that is not private, so the hosts voted that they had none. That refusal raced with the tracer's, which names the true cause.

**Fix.** `mpiexec` makes the tracer's check before any agent starts.

**Test.** The same one, in `tests/jobs/protected_runs/test_protect_lost_runs.py`.
