# A failed creation hung behind a backlog of messages

**Showed.** After a death in `MPI_Comm_idup`, one survivor waited for ever.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** It sent the outcome by rendezvous, since its child had throttled it. The child had given up, and never matched that.

**Fix.** The messages that can follow a fault are eager even to a throttled peer.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** None.

Reproducers: `failed-creation-hangs-behind-a-backlog`.
