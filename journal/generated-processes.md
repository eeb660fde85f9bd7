# A differential test of processes

**The problem.** The tests of images checked listed properties of one process. An outside check of 0.3.0 found 34 bugs that they had missed, most in what relatives share.

**The design.** In each of two ranks, up to six related processes make 350 seeded calls, one at a time. They fork, execute, exit, wait and signal.
They open, pass, lock, seal and close files, pipes, sockets and epoll sets, and they map, protect, advise and grow memory. Five times, each describes all that it has.
A seed runs three times, as an ordinary user: unprotected; with checkpoints, of which some fail; and through a rollback and a resume on a host with another uptime and reused pids.
All three must note the same results.

A model of the kernel was considered and not built: the unprotected run is a better one. The program is in Python, because a new kind of call then takes three lines.

```sh
TOCSIN_PROCESS_SEED=1000 TOCSIN_PROCESS_SEEDS=300 pytest tests/jobs/protected_processes/test_protect_generated_processes.py
```

| Code | Seeds | Result |
|---|---|---|
| 0.3.0 | 1 to 8 | All fail: a socket ends the job, or holds its checkpoints up |
| 0.3.0, without the steps for sockets | 1 to 4 | Lost locks, seals, `O_ASYNC` and scheduling policies. Wrong pids after `exec`, parents, senders of signals, members of epoll sets and bytes of mappings |
| While the test was written | 1 to 32 | Three new bugs: in [epoll sets](bugs/epoll-set-loses-file-that-only-a-relative-has.md), in [`getppid`](bugs/restored-rank-has-its-own-pid-for-parent.md), and in [a lock that only a mapping holds](bugs/rollback-forgets-lock-of-mapping.md). A part of the last is open, and the program avoids that |
| With the first two fixed | 23 of those from 1000 on | All pass |
| 72f92cf7, before it was rebased | 2000 to 2094 | All pass |
| 89d2e16f, before it was rebased, with locks that only mappings hold | 5000 to 5299 | All pass |

Four cores run 12 to 20 seeds a minute.

**Not covered.** The bytes in a pipe that nobody can read, threads, files that two ranks share, and the amount of memory. Other tests have those.
