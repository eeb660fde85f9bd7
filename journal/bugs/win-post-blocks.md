# `MPI_Win_post` deadlocked behind unreceived sends

**Showed.** Two ranks had each started 128 MiB of sends to the other, and both stayed in `MPI_Win_post`.

**Found by.** The review of b32fbab.

**Cause.** A post waited until its empty notice was sent. To a throttled peer every message goes by rendezvous, so that took the other
rank's `MPI_Win_start`. `MPI_Win_complete` waited for `MPI_Win_wait` in the same way.

**Fix.** Both notices are always eager. There is at most one of each for a window and a peer, so memory stays bounded. A post waits only
for its links to be opened, which needs only the agents, and not for room in them.

**Test.** `test_post_and_complete_do_not_wait_behind_unreceived_sends` in tests/jobs/mpi/test_one_sided.py.

**Cost.** None.

Reproducers: win-post-blocks
