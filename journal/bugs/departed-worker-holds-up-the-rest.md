# A worker's helper kept all later workers in `MPI_Finalize`

**Showed.** Under `--protect`, a worker left a process in the background, disconnected and exited. A parent that waited for a later worker's file hung.

**Found by** a tester of recent fixes. It came with [the fix that lets workers exit](disconnected-children-never-exit.md).

**Cause.** No image would hold that helper, so a checkpoint waits for it. Meanwhile it held all other departures, with no bound.

**Fix.** They are held for 5 s of each minute.

**Test.** `test_a_helper_that_a_worker_has_left_holds_no_later_worker_for_ever` in `tests/jobs/mpi/test_disconnecting.py`.

**Cost.** Workers that take over 5 s to exit, and always overlap, can put checkpoints off. So does such a helper for as long as it runs, since a rollback would lose its work. The wait is named.

Reproducers: departed-worker-holds-up-the-rest
