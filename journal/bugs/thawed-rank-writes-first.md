# A rank that thawed after its eviction went on writing

**Showed.** Without `--protect`, a whole node was paused until it had been evicted. Its rank ran again before the supervisor and the lease watchdog did, and wrote to its files until one of them stopped it.

**Cause.** Only MPI calls looked at the lease. Whatever stops a process from outside has to be scheduled first.

**Fix.** Each thread looks at the lease before it writes, truncates, renames or removes a file through the C library, and waits while that has lapsed (`board/write_gate.hpp`). Wrappers and their commands do so too: the preloaded library maps the lease through the agent's `/proc` entry.

| Option | Against it |
|---|---|
| A timer that sends `SIGSTOP` when the lease ends | The `SIGCONT` of the thaw discards it |
| A timer whose handler waits | It holds one thread, takes a signal from the program, and ends sleeps with `EINTR` after a harmless pause |
| Patch the `syscall` instructions in the C library's code | It depends on how that was compiled, needs writable code, and is unsafe once another thread is inside the call |
| **Stand in for the functions in the preloaded library, and change one pointer in each of stdio's two tables** | It misses the C library's other internal calls, as in `dprintf` |

The first three were not built.

**Test.** `test_threads_that_thaw_first_change_no_file_outside_mpi_either` and `test_nor_do_wrappers_and_their_commands` in `tests/jobs/faults/test_leases.py`.

**Cost.** One read of the coarse clock for each such call, in a job of several nodes. A write of one byte to `/dev/null` on a busy machine took 244, 242 and 323 ns before, and 290, 286 and 257 ns after, in turns. An append to a file takes about 4,000.

**Left.** A call that was past the gate still lands, one for each thread. Only the supervisor stops what does not go through the C library's shared object: a store through a mapping, a direct system call, a static command. Holding those needs the kernel, as a seccomp filter with a supervisor for each write, which is what `--protect` is.

Reproducers: thawed-rank-writes-first
