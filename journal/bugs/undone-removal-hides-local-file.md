# A file that a rollback had brought back was lost unseen

**Showed.** A rank had two files on its host's own disk at a checkpoint, removed both, and wrote many temporary ones. A rollback brought the two back. The host was drained when the rank had
removed only the first again. It went on without the second, and the job exited with 0.

**Found by.** A tester of [an earlier fix](local-file-among-many-is-lost-unseen.md).

**Cause.** The tracer drops the paths of files that have gone. After an undo it learned again only of the one that the manifest named.

**Fix.** It keeps the paths that it knew at each checkpoint until no rollback can go there, and takes them up again after one.

**Test.** `test_a_file_that_a_rollback_has_brought_back_keeps_its_host` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** Each checkpoint goes over those paths, up to 8,192 for each file system. They take up to four times that room again in the tracer.

Reproducers: the test.
