# A job that started again read its own rewrite of its standard input

**Showed.** `model <namelist` wrote the next run's first day into `namelist`. After a kill it computed the next run's days, with status 0.

**Found by.** A model, testing as a user would.

**Cause.** The undo left the old inode to its reader, which was `mpiexec`, and restored a copy. Rank 0 was given the old inode.

**Fix.** Standard input [follows its name](../own-descriptors.md) to the undo's copy.

**Test.** `test_a_job_that_starts_again_reads_the_input_that_it_had_rewritten`, and `test_protect_generated_streams.py`.
