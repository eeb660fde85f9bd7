# Spawned processes that had disconnected stayed until the job ended

**Showed.** A parent that waited for a file which its worker wrote after `MPI_Finalize` hung. Workers piled up, and the loss of any of them, or of its
node, failed the job at its end.

**Found by.** The review of b32fbab.

**Cause.** `MPI_Finalize` returned only once every process of the job had called it.

**Fix.** A spawned process keeps track of whom it is connected to. If none in its world is connected to an outsider, they depart: their agents let
them go, and announce it, so that every process closes its link to them. A death notice would not do, since it revokes communicators and ends a job
whose handler is fatal. Their last messages may be lost, so the announcement also ends the collective in which they were sent. Under `--protect`
nobody departs during a checkpoint, and the hosts' votes repeat the announcements, so that no image holds a link to a process that the version lacks.
See `messaging/spawn/disconnection.hpp`.

**Test.** `tests/jobs/mpi/test_disconnecting.py`.

**Cost.** Protocol: a new announcement, a flag in `Finalizing` and in the board's records, and a longer note in a checkpoint's first vote.
`MPI_Comm_disconnect` is an allreduce where it was a barrier, and a spawned world's `MPI_Finalize` has one more. Under `--protect`, a checkpoint waits
for a process that has departed to exit, and its failure ends the job at once.

**Left.** A worker that is killed between its disconnection and its exit still fails the job, as any death does of which nobody can be told.

Reproducers: disconnected-children-never-exit
