# A program that ended right after `tocsin_checkpoint` lost that version

**Showed.** A program saved version 3 and called `MPI_Finalize`. The next job restored version 1. So it did after `MPI_Abort` with 130.

**Found by.** The outside check of e21f217d, on the store (model-run).

**Cause.** The end knew only of versions that were confirmed, and took the status 130 for SIGINT.

**Fix.** Each node tells the store's root when it has taken in its ended ranks' last shards. Once every complete version is confirmed or has failed, the newest is flushed. Only the signal itself skips that.

**Test.** `test_a_program_may_end_right_after_it_has_saved` in `tests/jobs/checkpoints/test_last_flush.py`.

**Cost.** Such an end waits for the copies and the flush. A silent node holds up a failed job that has a folder for 1 s more.

Reproducers: last-checkpoint-is-dropped-unless-waited-for
