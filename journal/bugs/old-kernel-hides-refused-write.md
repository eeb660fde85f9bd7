# Before Linux 5.2, a full NFS server's refusal went unnoticed

**Showed.** A program ignored the error of `close`, and the tracer's own sync found nothing, so no rollback wrote the data again.

**Found by** reading. It was shown with the tests' FUSE file system, made to tell only the writer. No such kernel was at hand.

**Cause.** Such a kernel keeps a failed write-back with the descriptor that wrote.

**Fix, in part.** On such a kernel the tracer probes for room after each round of flushes. A server that has none is taken to have refused them.

**Test.** `test_so_it_is_if_the_kernel_tells_only_the_program`, in `test_full_disks.py`.

**Cost.** On those kernels only: one small synced file in the journal for each round, about once a second while the job writes.

**Still open.** A server that has room again by then, and files under `--protect-ignore`.

| Way | Against it |
|---|---|
| Compare the server's size with the job's | Another host may have truncated the file, and each rollback would meet that again. It misses holes too |
| Trap `close` | It misses the close at `exit` |
| Open with `O_DSYNC`, or read all output back | Either is complete. But RHEL 8 calls itself 4.18, so most clusters would pay for it on every write |
