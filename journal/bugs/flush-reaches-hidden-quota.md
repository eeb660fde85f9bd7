# A flush ran into a quota that it could not see, and the program lost records with status 0

**Showed.** The outputs and the checkpoints of a program of `recovery.h` shared a quota that `statvfs` did not show. Each flush took all the room for a moment, and `fwrite` failed unchecked.

**Cause.** A high limit and a low one look alike until the disk refuses. Any probe, `fallocate` too, takes the room that it asks about. Without `--protect` nothing watches the program's writes,
so after a refusal it is unknown whether one of them failed.

**Fix.** When a disk refuses a flush for which it had shown room, the job stops with status 1. A node does not vote for the job's end while its part is still being written, since a program that
skips its last `tocsin_recover` could otherwise end before the refusal arrives. A disk that shows its lack of room costs only checkpoints, as before, since the flush leaves it a margin.

| Rejected | Why |
|---|---|
| A warning, which was the first fix | The status was still 0 |
| To run on, and end with 1 | A later flush may succeed. A job that resumed from it would end with 0, and without the records |
| To prove that the program writes to other disks only | Its open files are a sample: it may open, write and close between two looks |
| To repeat the write in a preloaded library | stdio, Fortran's runtime and child processes go round it, and NFS reports the error only at `close` |

**Cost.** A job stops even if its outputs are elsewhere, or checked. A program that ends without `tocsin_recover` waits for the flush under way, for 10 s at most.

**A second fix.** After 10 s the hosts agreed on success without a slow disk, and then waited for its flush all the same. A refusal that came in that wait was dropped, and the status was 0. The node that hears it now ends the job with 1.

**Left.** A version that fits keeps its room, like any other file, and the program may then be the one that reaches the quota.

**Test.** `tests/jobs/checkpoints/test_hidden_quotas.py`.

**Why the unknown outcome is not made a failure.** A node that is lost amid a flush, and one whose disk stalls, look the same whether or not they had reached a quota.
To stop the job for those would end it for an ordinary fault, against promises 11 and 15.

## A flush that never answers

**Showed.** The flush's own refusal never came, because its disk stalled for 50 s or its node was lost. The status was 0 again.

**Fix.** The program's side is watched instead. The preloaded library already stands in for the writes of the C library and of stdio, in ranks and in their commands.
It now tells the agent of `ENOSPC` and `EDQUOT` from those, from `close` and from `fsync`, and of a short write to a regular file (`preload/refused_writes.hpp`).
If a flush may still be writing on any node, the agent lets no further version be committed, and stops the job. The program has 5 s to print an error of its own.

| Rejected | Why |
|---|---|
| Probe the disk with a small write, at the job's end or after the loss | A part has no name until it is whole, so its room is free as soon as its node dies. On a stalled disk the probe stalls too |
| Stop at any refused write | A program may check its writes and go on, and no flush may be to blame |

**Cost.** One comparison after each such call, and an `fstat` after a short write. Jobs of one node now have stdio's tables changed too.
A program that finds any disk full during a flush is stopped, even if it would have coped.

**Left.** [A write that goes past the C library](../limits.md#a-write-that-nobody-sees-fail). The new tests hold the flush's answer back; none loses a node.

## A checkpoint that overtakes the report

**Showed.** Once, under load, a checkpoint was confirmed after the program's write had been refused. Had the node been lost in the next 5 s, the job could have gone on from it.

**Cause.** The report goes to the agent's loop, and a checkpoint straight to the store's thread.

**Fix.** The refused call returns only once the agent has judged it, or after a minute. That costs a round trip for each refused or short write. The test now also delays the agent.
