# After a rollback, a new worker got the id of one that had exited

**Showed.** A protected job spawned a worker, which disconnected and exited. After a rollback it spawned more. With a spare, `MPI_Reduce` over parents and
workers then gave a wrong sum, with status 0. If the parents had kept a communicator whose id the old worker had allocated, every rank failed an assertion.

**Found.** A tester of the core found both, soon after workers had been allowed to depart.

**Cause.** Each generation numbered spawned processes from the last one that it had restored. But the images remember processes that are gone: where
their home node was, and context ids that were made from their ids.

**Fix.** The roster holds each logical node's last spawned id, and a restored job goes on from there. So a restored process no longer forgets who has departed.

**Test.** `test_no_rollback_gives_a_new_worker_the_id_of_one_that_has_exited` in `tests/jobs/mpi/test_disconnecting.py`.

**Cost.** Format: a new field in the roster, and in a checkpoint's first vote.

Reproducers: reused-spawn-id-keeps-old-home, reused-spawn-id-repeats-context-id
