# One host's old mark called a new run finished

**Showed.** With a checkpoint folder on each host, a job finished, was begun again on other hosts, and was stopped. Its next allocation began with one of
the first hosts, and it exited with 0: "already finished", with half of its results.

**Found by.** A review, which suspected it but had no reproducer.

**Cause.** The launcher believed the mark on its own disk. It now [asks the hosts that it starts](stale-finished-mark-on-launchers-disk.md), but none of them need know of the later run, and hosts that are started one by one cannot be asked.

**Fix.** But that run's undo records lie beside its files until it has finished. Each run now leaves a mark there that names its two folders. The launcher
looks in and above the working folder, and refuses if it finds one that is newer than its own.

**Test.** `test_a_host_that_missed_a_new_run_does_not_call_the_job_finished`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** One more synced file in such a journal for each run. A later run that writes elsewhere is seen by its [register](original-folder-after-its-copy-repeats-records.md), from its first checkpoint on.

Reproducers: none
