# The tracer starved a node's older threads

**Showed** With 64 or more ranks on a node, `--protect` took few checkpoints or none, and often ended a job that had no fault. Ranks that
polled for a file kept rank 0 from writing it.

**Found by.** The review of b32fbab.

**Cause** `waitpid` reports the newest thread that has stopped, and the tracer served each at once. Threads that stopped again quickly were
served for ever. Each rank's own poll of `/proc`, while it waited for its threads to park, was such a thread.

**Fix** The tracer collects every stop that is waiting, and serves all of those before it looks again. The poll slows from 0.2 ms to 20 ms
as it goes on; the last thread to park still ends it at once.

**Test** `test_ranks_that_poll_for_a_file_do_not_starve_its_writer` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** None: the tracer makes the same calls in another order.

Reproducers: many-ranks-on-a-node-never-park, polling-ranks-starve-rank-zero
