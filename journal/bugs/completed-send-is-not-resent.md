# A completed send was not sent again until the next MPI call

**Showed.** A short message was corrupted on its way after `MPI_Send` had returned. Its sender then waited, outside MPI, for a file that the receiver
was to write. The job hung, and no wait was reported. A reset or a silent connection did the same.

**Found by.** The review of b32fbab.

**Cause.** A link kept the record, but only MPI calls took the new connection from the agent and wrote to it.

**Fix.** A thread does that four times a second, if no thread is in an MPI call (`messaging/engine/resender.hpp`). It also reports and replaces a silent
connection, and moves unacknowledged packets from a fabric to the socket. It reads no frame, so a rank that computes still takes in no more than its kernel holds.

**Test.** `test_resending.py`: corruption and a black hole, on TCP, on libfabric and under `--protect`.

**Cost.** In a job of several nodes, every MPI call takes the library's lock, as it already did under `--protect`, and an unprotected rank has one more thread.
On libfabric, a rank that computes for over a second sends its last unacknowledged packets, at most 2 MiB a peer, again by TCP.

Reproducers: completed-send-is-not-resent
