# Preemption of most hosts saved the run on the disks that were about to go

**Showed.** Five hosts of eight, each with a folder on its own disk, got SIGTERM. All eight exited with 85. The three that remained could not resume.

**Cause.** SIGTERM to most nodes was taken for a stop whenever there was a folder, shared or not.

**Not enough.** To drain them instead keeps the job alive, but three disks of eight may not supersede the last flush. The job would have written nothing more.

**Fix.** [A stop counts as saved only if it needs no disk of a host with notice](../preemption.md#stop-or-drain), unless all have had notice. Otherwise the hosts are drained, after a flush that counts only the disks that stay.
A stop for another cause, such as SIGTERM to the launcher, makes that flush too.

**Test.** `test_most_hosts_with_disks_of_their_own_are_drained_and_the_rest_can_resume` and the four after it, in `tests/jobs/protected_jobs/test_protect_preemption.py`.

**Cost.** Before a job's first flush it takes one more checkpoint, to find out whether the folder is shared.

Reproducers: notice-to-most-hosts-strands-run-on-their-disks
