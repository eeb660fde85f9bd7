# A run that had resumed forgot what the last had left on a host's own disk

**Showed.** A rank had made a folder or a file on its host's own disk, and then other files there. The job was stopped and resumed on the same hosts, and removed the newer ones.
After a drain the rank went on without the older, and the job exited with 0.

**Found by.** A tester of [the fix that had left it](requeue-loses-older-local-file.md).

**Cause.** A new run knew only the outputs that its checkpoint named: the newest files, and folders only where there was no file.

**Fix.** Each node leaves the paths that it knows in the journal on that disk, and a run that resumes takes them up.

**Test.** `test_a_run_that_has_resumed_knows_what_the_last_left_on_a_hosts_own_disk` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** With `--checkpoint-dir` and several nodes, a checkpoint writes that list, of up to about 1 MB, for each local disk that has new paths. Each run's stays until the job has finished.

**Left.** The list is not synced, and is left out on a full disk. It does not have the files beyond 8,192.

Reproducers: the test.
