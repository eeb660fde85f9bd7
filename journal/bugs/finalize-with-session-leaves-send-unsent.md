# With a session, `MPI_Finalize` returned before a send had left its buffer

**Showed.** The receiver got what the sender had written after `MPI_Finalize`. `MPI_Session_finalize` did the same.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** Only the end of the library waited for freed requests, and with a session that comes in `exit`.

**Fix.** Each of the two calls completes the freed requests and buffered sends of its own communicators. For that, groups and communicators record their session, which also tells a buffered send whose buffer to use.

**Not taken.** Waiting for the requests of all sessions needs no record, but deadlocks if another session's receive is matched only later.

**Test.** `tests/jobs/mpi/test_freed_requests.py`.

**Cost.** A freed request that nothing ever matches, which MPI forbids, now blocks these calls.

Reproducers: `finalize-with-session-leaves-send-unsent`, `session-send-is-charged-to-wrong-buffer`.
