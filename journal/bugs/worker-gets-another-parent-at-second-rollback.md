# A command got another parent at a second rollback

**Showed.** A worker that was started between two rollbacks saw `getppid()` change at the second, took its parent for dead, and left. The reproducer is `worker-gets-another-parent-at-second-rollback`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Each process carried its own table of ids from one restore to the next, and a new command began with an empty one.

**Fix.** The manifest has each member's known pid, and the tracer's table is made from that. See [the design](../known-ids.md).

**Test.** `test_a_process_stays_who_it_is_through_exec_and_further_rollbacks` in `tests/jobs/protected_processes/test_protect_identities.py`.

**Cost.** 44 bytes for each member of a manifest.
