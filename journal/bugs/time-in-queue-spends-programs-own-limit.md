# Time in the queue counts against a program's own limit

**Problem.** A program that stops after so many seconds by `MPI_Wtime` is saved, waits in the queue, and is resumed. It stops at once with status 0, and the run counts as finished.

**Cause.** `image::shifts_from` counts all the time since the image was made, by the time of day. That is meant for rollbacks, and a resume goes the same way.

**Fix.** Not fixed. The order to restore could carry the time at which this job began, and the gap be counted only from then. That would also cover a later rollback to the stored checkpoint.
Every resumed process would then run with shifted clocks, as one does now only on a host with another uptime. That was not tried.

**Test.** [`time-in-queue-spends-programs-own-limit`](../../tests/known_bugs/operating/time-in-queue-spends-programs-own-limit), which is expected to fail.
