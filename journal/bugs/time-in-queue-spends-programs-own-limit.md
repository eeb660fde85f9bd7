# Time in the queue counted against a program's own limit

**Problem.** A program that stops after so many seconds by `MPI_Wtime` was saved, waited in the queue, and was resumed. It stopped at once with status 0, and the run counted as finished.

**Cause.** `image::shifts_from` counts all the time since the image was made, by the time of day. That is meant for rollbacks, and a resume went the same way.

**Rule.** The monotonic clocks skip the time from an earlier job's checkpoint until this job began. The roster has the first instant and the run's stamp the second, so all hosts get the same length, also for a later rollback to that checkpoint.
Counting from each image's own time was the first idea. Ranks are saved at different instants, so their clocks would have parted by as much.

**What had to follow.**
- A shift of less than 5 s was dropped, so a short stay would have counted. The limit is now 0.1 s. The clocks are read four times and the quickest try counts, so that a preemption does not part two ranks.
- `FileAges` compares a rank's monotonic clock with the stamps of files, to tell which code the run has written itself. It now adds the skipped time again.
- The lease needed nothing: a protected rank reads it by the coarse clock, from which the library takes the shift off. Deadlines in sleeps, futexes and timers were already translated for hosts with another uptime.

**Cost.** Every resumed process has shifted clocks, as one had only on a host with another uptime. Each futex wait until an instant and each absolute `timerfd` stops for the tracer, and an `execve` costs it about 35 more calls.
In one run on an overloaded machine, `MPI_Wtime` went from 35 to 53 ns, and such a futex call from 0.6 to 290 µs.

**Left.** A process that `MPI_Comm_spawn` starts after a resume has its host's clock, which is now ahead of its parent's even on the same host.

**Test.** `tests/jobs/protected_runs/test_protect_stored_time.py`.
