# A rollback's own undo of a large input made the next resume refuse it

**Showed.** The job read a restart file of over 64 MiB on a file server, and renamed it after a checkpoint. A rollback took that back, and the job was stopped. The resume said that the file "may have changed".

**Found by.** A model, testing as a user would.

**Cause.** Such a file is known by its ctime, which the undo had moved. Later checkpoints kept the old one.

**Fix.** After an undo, the note of a closed input gets the ctime that the undo has left, if it had the one from before. A resume from the same checkpoint accepts that ctime too.

**Test.** `test_a_large_input_that_a_rollback_has_put_back_is_the_same_at_a_resume`.
