# Three bad ports end a job whose checkpoint is on disk

**Still open:** `tests/known_bugs/network/bad-ports-end-job-that-has-disk`.

**Showed.** A protected job on nine hosts had its only checkpoint in a folder that all shared. TCP then failed at three hosts, which had all copies in memory of some shards.
Two were evicted. The job waited for the third, and ended with 75 at `--outage-timeout`, against promise 20. With the same three killed, it went on from the disk.

**Found by** the check of the promises, at 5f2b0037. d034bf86 has it too.

**Cause,** by reading. `might_lose_checkpoint` knows only the copies and the parity in memory, since a node's health report says nothing of the disk.

**Not tried.** A fix has to know that the others can read the version without those hosts. With a disk in each host they cannot, and
[a node does not know whether its folder is shared](../../docs/checkpoint-store.md#on-disk). A wrong guess would lose a confirmed checkpoint, where the wait loses none.

**Cost.** None, since nothing was changed.

Reproducers: bad-ports-end-job-that-has-disk
