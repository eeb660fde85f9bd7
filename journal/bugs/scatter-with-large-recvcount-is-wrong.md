# A collective with counts that did not match succeeded with wrong data

**Showed.** Ranks that gave `MPI_Scatter` a `recvcount` of 2 for one item got other ranks' items.

**Found by** a check before 0.3.0 (model-run), which listed it as a known issue.

**Cause.** A relay cut up a message by its own count, and a short message passed unnoticed. A rank whose message was truncated also passed on wrong data without a word.

**Fix.** Each receive and each exchange in shared memory demands the exact size, unless its block arrives whole and in its final place. A rank that has failed sends only empty messages from then on, which fails those that depend on it.

**Not taken.** Demanding exact sizes everywhere would end programs that broadcast a short string into a longer buffer, which works in Open MPI.

**Left.** Ranks whose sizes select different algorithms may wait for each other for ever.

**Test.** `tests/jobs/mpi/test_mismatched_counts.py`.

**Cost.** A comparison for each message.

Reproducers: `scatter-with-large-recvcount-is-wrong`.
