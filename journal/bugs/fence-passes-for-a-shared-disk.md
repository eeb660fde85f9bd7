# A fence made a host's own disk pass for that of a lost host

**Showed.** A host that held the only copy of a file was lost, which rightly ended the job. It was resumed with that host's ranks on one of the survivors. They went on
without the file, and the job exited with 0.

**Found by.** A tester.

**Cause.** The journals on all hosts' own disks have one name, so only a host's signature tells that a disk is the one that it wrote to. The undo had fenced the lost host in
each of them, and a fence is the same file as a signature. The missing file then counted as one that the user had moved away. In a rollback, another node of the heir's host could
likewise set the fence before the heir had looked.

**Fix.** Whoever fences a writer that has not signed a local journal first leaves the mark `absent.WRITER` there.

**Test.** `test_a_host_that_has_fenced_a_lost_one_does_not_pass_for_it_at_a_resume` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** An empty file and its `fsync` in each local journal, once for each lost host that had not used it.

Reproducers: the test.
