# Before Linux 5.2, a full NFS server's refusal went unnoticed

**Showed.** A program ignored the error of `close`, and the tracer's own sync found nothing, so no rollback wrote the data again.

**Found by** reading. It was shown with the tests' FUSE file system, made to tell only the writer. No such kernel was at hand.

**Cause.** Such a kernel keeps a failed write-back with the open file that wrote, and the first `close` or sync through that uses it up.

**Rule.** On such a kernel the writer syncs before anything can use the error up, and before a checkpoint, and the tracer reads the result (`tracer/writer_syncs.hpp`).
That is at `close`, `dup2`, `close_range`, `execve`, `exit_group` and `munmap`, in a forked child too.

| Other way | Against it |
|---|---|
| Probe for room after each round of flushes | It misses a server that has room again, and ignored files. It was the first fix, and stays as a second guard |
| Compare the server's size with the job's | Another host may have truncated the file, and each rollback would meet that again. It misses holes too |
| Read only the result of `close` | `dup2` and `exit` drop that result, and a checkpoint may come first |
| Open with `O_DSYNC`, or read all output back | RHEL 8 calls itself 4.18, so most clusters would pay on every write |
| Tell RHEL 8's newer client by its `mountstats` | That is a guess about a backport |

**Test.** `test_and_if_the_server_has_room_again_at_once`, in `test_full_disks.py`, and `test_no_checkpoint_stands_on_data_whose_loss_an_old_kernel_has_told_only_the_writer`.

**Cost.** Only on those kernels, and only with an NFS client loaded: a stop for each `close`, and two more if the file is writable and on NFS or FUSE. NFS flushes and commits at `close` anyway.
A process that has mapped such a file also stops at each `munmap`. The probe is one small synced file about once a second while the job writes.

## A process that a signal kills

It cannot be made to sync, and its end closes its files. The same went for a mapping that `MAP_FIXED` had replaced. Both were left open at first.

**Rule.** The tracer has a copy of each descriptor that is written or mapped (`tracer/writer_copies.hpp`), and syncs through that at `PTRACE_EVENT_EXIT`, while the files are still open.
These kernels lack `pidfd_getfd`, so the writer is made to send the descriptor at its first write (`tracer/handover.hpp`). If it cannot, its death by a signal counts as lost writes.

| Other way | Against it |
|---|---|
| Have the victim sync at the signal's stop, and at the job's own `kill` | `PR_SET_PDEATHSIG` and `RLIMIT_CPU` kill with neither, and a stopped victim makes no call |
| Go back after each such death | A job that ends its pool of workers would do so for ever |
| Have another holder sync | There may be none |

A second SIGKILL ends that stop on such a kernel, so the tracer also syncs before each that the job sends. One from outside causes a rollback anyway.

The tracer could end that stop itself, unseen, if SIGKILL came while it handled another stop of that thread, and the output was lost again. It now asks `waitid` before it resumes a thread.
A kill between those two calls is found at the process's end, and counts as lost writes. That rule alone would have cost a rollback for most kills of a busy writer.

**Left.** A writer with no descriptor to spare, or in its own network namespace, cannot send the copy. A job that killed such a writer each time went back 20 times, and then ended, blaming a full disk.

**Test.** `test_a_death_by_any_signal_causes_a_rollback_just_if_writes_are_lost` and those after it, and `test_on_such_a_kernel_a_job_that_kills_its_writer_goes_back_just_if_data_is_lost`.

**Cost.** Only on those kernels: six more stops and a sync of clean pages for each descriptor that is written on NFS or FUSE, one stop as a thread ends, and a `waitid` at each stop.
