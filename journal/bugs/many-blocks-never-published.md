# A shard with many blocks never reached the store

**Showed.** With 50,000 blocks on each rank, a version was not confirmed until every rank called `recovery.h` again.

**Cause.** The request did not fit in the socket, and nothing sent the rest.

**Fix.** The call waits until the socket has taken it all.

**Test.** `test_a_shard_with_a_long_list_of_blocks...` in `tests/jobs/test_checkpoint_usage.py`.

**Cost.** None.

**Left.** stalled-spill-hangs-job: buffers in the spill folder are made and written on the store's own thread, which a frozen disk stops.

Reproducers: many-blocks-never-published
