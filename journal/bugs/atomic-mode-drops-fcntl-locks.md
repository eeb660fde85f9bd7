# The change to atomic mode lost shared writes

**Showed.** One thread of each rank appended by the shared pointer while another called `MPI_File_set_atomicity`. Every write succeeded, and 96 of 12,000 records were missing.
Also, two halves of a job that had each opened one file in atomic mode read records that were half of one write and half of another. And the shared pointer failed after a death, though atomic mode was off again.

**Found by.** A tester of [an earlier fix](atomic-read-sees-dead-ranks-half-write.md).

**Cause.** That fix changed the whole opening over from `fcntl` to the lock that rank 0 serves, each rank as it entered the call. For a while the ranks took different locks. Afterwards none took one that another opening knows of.

**Fix.** The `fcntl` locks stay. An atomic access takes rank 0's lock before its own, and the shared pointer does not take it.

**Test.** In `tests/jobs/mpi/test_file_io.py`: `test_a_change_to_atomic_mode_loses_no_shared_write_of_another_thread`, `test_atomic_mode_excludes_another_opening_of_the_file`
and `test_the_shared_pointer_outlasts_a_death_once_atomic_mode_is_off`.

**Cost.** An atomic access has its two calls of `fcntl` again.

Reproducers: atomic-mode-drops-fcntl-locks
