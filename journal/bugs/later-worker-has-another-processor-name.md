# A worker that was spawned after a move had another processor name

**Showed.** `MPI_Get_processor_name` gave a restored rank its old host, and a worker that it then spawned beside itself the new one.

**Found by.** The author of [the fix for `uname`](host-name-changes-in-rollback.md) suspected it.

**Cause.** The agent did not know the old name, which is only in the images.

**Fix.** Each restored process tells it, before any goes on.

**Test.** `test_a_later_worker_has_its_nodes_old_name` in `tests/jobs/protected_processes/test_protect_ids.py`.

**Cost.** One more message from each restored process to its agent.
