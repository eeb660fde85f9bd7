# An inherited output came out empty after a rollback to the start

**Showed.** With `3>table`, the job wrote to the descriptor and then ran `gzip table`. After a kill it left an empty `table.gz`, with status 0.

**Found by.** A model, testing as a user would.

**Cause.** The undo put a copy in the removed file's place. The new ranks inherited the old inode.

**Fix.** Before ranks start again, each inherited descriptor [follows its name](../own-descriptors.md) to the undo's copy.

**Test.** `test_ranks_that_start_again_write_to_the_output_that_the_job_had_removed`, and `test_protect_generated_streams.py`.
