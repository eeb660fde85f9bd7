# A job ended because 4 KiB of lists would have entered the store's margin

**Showed.** With a good checkpoint and 100 MiB available, the job ended with "node 0 has no room for 4 KiB more".

**Found by.** A model, testing as a user would.

**Cause.** The roster and the notes get their buffers after the images, and a refusal there ended the job.

**Fix.** Those lists go past the margin, and past `--checkpoint-memory`.

**Test.** `AListGoesPastTheMarginAndTheLimit` in `tests/store/buffer_pool_test.cpp`.

**Cost.** The store may exceed its limit by a page for each rank, and the notes on files.
