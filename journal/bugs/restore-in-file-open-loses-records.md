# A restore inside `MPI_File_open` lost records

**Showed.** After a rollback or a resume, a batch that was written by the shared pointer had 21 to 23 of its 24 records, with status 0. Sometimes the job hung.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** A restore switches each listed file from `fcntl` locks to rank 0's lock. `file_open` looked for a restore, ran one more collective, and only then listed the file. A rank that was restored in that collective kept `fcntl`.

**Fix.** The call looks for a restore after its last wait, right before it lists the file.

**Test.** `test_a_rank_that_is_restored_inside_the_open_takes_the_same_lock_as_the_others` in `tests/jobs/mpi/test_shared_pointer.py`.

**Cost.** None.

Reproducers: `restore-in-file-open-loses-records`.
