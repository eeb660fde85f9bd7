# A rank that has moved shares its new host's scratch file (open in part)

**Showed.** One rank on each host used a scratch file of a fixed name on that host's own disk. None existed yet when a host was drained, so the drain
was allowed. With no spare, two ranks then had one file, and the job exited with 0 and a wrong sum. With a spare it was right.

**Found by.** A tester of the operator's tools.

**Cause.** A move judges only the files that exist at its checkpoint. Nothing noticed later that two ranks, which began on different disks, now used one path.

**Fix.** The tracer notes on which host the family began that last opened each path for writing (`snapshot/files/recording/scratch_files.hpp`). If a family of another host then opens it
so, or removes it, on a local disk that no other node has signed, the tracer takes a sample of the file. If the first opens it again to read, and it differs, its bytes no longer exist: the job ends,
and names the file. Ranks may still take turns at a name, add to one log, write the same bytes, fill a cache by renaming, or share a file that they lock.

**Test.** `test_a_rank_does_not_read_another_hosts_scratch_file_for_its_own` and the one after it, in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** In a job of several nodes, each open for writing takes a look-up among up to 8,192 paths. A job ends where either host's edition would have done, if the two differ or are
written at the same time, until `--protect-ignore` names the file. An open with `O_RDWR`, as all of Fortran's are, counts as one to read.

**Left.** Ranks that keep the file open. The tracer does not stop at a read, and to end the job at the second open would also end those
that only write a log or take a lock. Nor does it notice the harmless uses above when they do harm, a hidden name, a folder, a disk that two nodes share, or a start from the beginning on fewer hosts.
A right result would take a private view of the disk for each logical node.

Reproducers: moved-rank-shares-heirs-scratch-file

**Since fixed.** [One rule](../same-files.md) has replaced the code that this page describes, and closes the case that was left. Tests: `test_protect_same_inputs.py`, `test_protect_local_inputs.py` and `test_protect_own_disks.py`.
