# An atomic read saw half of a dead rank's write

**Showed.** Without `--protect`, a rank was killed amid a write in atomic mode. Another's read succeeded, with the start of the new record and the end of the old.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The kernel frees a dead process's `fcntl` lock at once, before anybody has heard of the death.

**Fix.** Without `--protect`, `MPI_File_set_atomicity` changes the file over to the lock that rank 0 serves. Only its holder releases that, and a death fails it, as it does a window.

**Test.** `test_an_atomic_read_does_not_give_half_of_a_dead_ranks_write` in `tests/jobs/mpi/test_file_io.py`.

**Cost.** Atomic accesses go one at a time, even to different bytes, and rank 0 has a thread for them. On a busy host, a write of 1 KiB by one of four ranks on two nodes took 70 µs where it had taken 6, and up to 320 while rank 0 was outside MPI. After any member's death they fail.

**Then.** To give up the `fcntl` locks for it [lost data](atomic-mode-drops-fcntl-locks.md), so both are now taken.

**Left.** The half-written record stays in the file, for those who open it again. Under `--protect` it can be [read until the rollback](survivors-see-half-written-file.md).

Reproducers: atomic-read-sees-dead-ranks-half-write
