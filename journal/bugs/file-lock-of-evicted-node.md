# A rank waited for the file lock of an evicted node

**Showed.** A node froze while its rank held the lock of the shared file pointer. It was evicted and the file was revoked, and another
rank stayed in `MPI_File_write_shared`. Atomic mode did the same, even after a restart of the job.

**Found by.** The review of b32fbab.

**Cause.** The rank waited in `fcntl`, where no notice reaches it. The kernel frees the lock of a process that dies, and not of one that
is only fenced.

**Fix.** The rank polls the lock and looks for faults in between (`messaging/io/range_lock.hpp`). A revoke ends the wait at once. A
member's death ends it after 2 s, so that a lock which a live rank holds briefly is still granted. Each attempt of a job locks its own
range of offsets, so a restart does not meet the locks of the last.

**Test.** `test_no_rank_waits_for_the_file_lock_of_an_evicted_node` and
`test_a_restarted_job_does_not_wait_for_the_file_lock_of_an_evicted_node` in tests/jobs/mpi/test_file_io.py.

**Cost.** A contended lock is taken up to a quarter later, or 20 ms. After a death, a wait of 2 s for a live holder fails with
`MPIX_ERR_PROC_FAILED` too. After a restart, atomic mode no longer excludes other programs that lock the file, which MPI does not ask for.

Reproducers: file-lock-of-evicted-node
