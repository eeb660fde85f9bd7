# A file among many on a host's own disk was lost unseen

**Showed.** A rank wrote a table on its host's own disk, then 100 temporary files there, and removed those. The host was drained or
killed. Nothing was refused, the rank went on without its table, and the job exited with 0.

**Found by.** A tester of the operator's tools.

**Cause.** The tracer kept 64 paths for each disk, and forgot that it had dropped others. Once the kept ones had gone, the disk counted as empty.

**Fix.** It keeps up to 8,192. Of those that it has to drop, it keeps the folder above them all, which counts as a file while it is there.

**Test.** `test_a_file_among_many_that_have_gone_keeps_its_host` and `test_many_files_that_have_all_gone_do_not` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** About 1 MB in the tracer for each disk with that many files.

**Left.** A job that has had over 4,096 files at once on a host's own disk, and has removed them but not their folder, may be taken to have one there still.

Reproducers: local-file-among-many-is-lost-unseen
