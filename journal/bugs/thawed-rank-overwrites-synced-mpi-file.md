# A rank that thawed after its eviction went on with its `MPI_File_write`

**Showed.** A whole node was paused within a strided write, for longer than `--stall-timeout`. The others finished without it, synced the file and exited with 0. When the node ran again, its rank wrote up to 27,000 old values over the result before it was stopped.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The lease was looked at once for each MPI call, and one call can make thousands of writes. After a thaw the rank may run before the threads that would stop it.

**Fix.** The lease is looked at before every `pwrite` of the library's, before it truncates a file, and before it removes one at `MPI_File_close`.

**Test.** `test_a_rank_that_thaws_first_does_not_go_on_with_its_write_to_a_file`.

**Cost.** One reading of the coarse clock for each `pwrite`.

**Left.** A pause in the instant between that look and the call lets one write through. Without `--protect`, the program's own `write` calls [now look at the lease too](thawed-rank-writes-first.md). A timer that sends `SIGSTOP` cannot close it, since `SIGCONT` discards that signal.

A timer with a handler was tried: the lease's thread kept it set for just after the lease's end, and the handler waited for a new lease. The known case then held in 3 runs of 3. But a signal holds only one thread, and a second thread still wrote 372 times in 1 run of 3. And the handler ends calls that a mere stop does not: after a 6 s pause of the whole job, which evicts nobody, a `sleep(15)` returned 13 s early in 2 runs of 3. That harms jobs that now work, so it was not kept.

Reproducers: `thawed-rank-overwrites-synced-mpi-file`.
