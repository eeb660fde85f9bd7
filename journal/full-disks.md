# A full disk makes a protected job wait

**The problem.** Somebody filled a shared disk for 25 s. A Fortran model lost hundreds of its 2,000 lines, and the job exited with 0: the tracer held a failed write for 10 s,
and then passed ENOSPC on, which gfortran ignores. Without `--checkpoint-dir` it did not wait at all. Files without a name, and errors at `close` and `fsync`, were not looked at,
and an undo record that found no room ended the job at once.

**The rule.** The program never learns of a full disk. The job waits, says so, and fails at `--outage-timeout`.

## The program's calls

| Option | Verdict |
|---|---|
| Hold the thread, and roll back when a probe finds room (the old way, made patient) | It loses the work since the checkpoint, and the undo needs room itself. A probe of 64 KiB does not show that the write will fit, so it needs a limit on tries. Kept only where data is lost already |
| Repeat the failed call every 100 ms | Chosen. The call is its own probe, and between two tries the thread can be parked, so checkpoints go on and free what the undo records hold |
| Return a short write, which POSIX allows | Rejected: one unchecked `write` loses its end. A disk that fills up nearly always shows so first |
| Guess from a probe why a write was short | Rejected: room may have come back by then |
| Write the rest, with signals blocked, and return the sum | Chosen. The rest gives the true error. If the descriptor's offset shows that somebody appended in between, the job rolls back |

A file server takes a write into the client's cache, and may refuse it later. A later `write`, `fsync` or `close` reports that, and the data is gone, so there only a rollback helps.

| To notice an error at `close` | Verdict |
|---|---|
| Trap `close` | Rejected. It costs two stops for each, also in loops over a million descriptors before `exec`, and misses the close at `exit` |
| The tracer keeps the file open from its first write, and syncs through that descriptor | Chosen. Linux reports a failed write-back to each descriptor that was open. The tracer opened the file for that sync anyway, only later. NFS does so from Linux 5.2 |

That sync comes before each checkpoint is confirmed. It now also comes before the job's end without `--checkpoint-dir`.

## The undo records

| Option | Verdict |
|---|---|
| Throw, and decode the call again later | Rejected. The recorder has by then noted bytes as saved, so another thread's write would pass with no record |
| Retry inside `write_at` | A wrong first idea. On NFS that write may be reporting the loss of an earlier one, and the retry would swallow it |
| Repeat a whole unit, "write and sync", while the tracer does nothing else | Chosen (`with_room`). To the agent that is a stalled file server, which it already tolerates. A log keeps its unsynced end in memory for this, up to 4 MiB |

## What it costs

A write to an ignored or nameless file, a create in an ignored folder, and each `fsync` stop twice for the tracer. Each write has one more `statx`.
A program that fills a disk on purpose, to see ENOSPC, now waits and fails. Real NFS and Lustre are untried: the tests' FUSE file system models the kernel's reporting.

Tests: `tests/snapshot/files/test_full_disks.py` and `tests/jobs/protected_files/test_protect_full_disks.py`.
