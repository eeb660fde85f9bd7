# A withdrawn export ended a job whose checkpoints were on it

**Showed.** On hosts without disks, the ranks had grown, so the store had moved its buffers to `--checkpoint-dir`. The NFS server withdrew its export for 25 s, and a rank died.
One agent died of SIGBUS, and the other left with "cannot share a checkpoint". With the images themselves in the folder, each host in turn was blamed for "cannot list: Stale file handle". A server that only stalled cost nothing.

**Found by.** An attack on the brake (model-run).

**Cause.** The store assumed that an access to a disk can wait, but not fail. A server answers ESTALE for an export that it does not offer, and EACCES if it offers that host nothing. All nodes meet that at once, so parity is of no use.

**The rule.** A missing export is a stall. Whoever meets it waits, without noting progress, so the job names the wait and ends it at `--outage-timeout` as it would for a stall.

| Who meets it | Where it waits |
|---|---|
| A read of a buffer's mapping | In a handler of SIGBUS, which then maps the file again at the same address (`store/memory/hidden_file.hpp`) |
| A write to a buffer, or its loan to a restorer | In `HiddenFile::use`. Each write is synced, since the client drops the pages that are refused |
| A move to the folder | It is tried again, and the brake holds |
| Any task on the folder | Where it looks for the node's lock, which every task does first |

To wait and try again is not enough: Linux never again uses a file's inode once it has found that stale. But a removed file keeps a hidden name on the server, and a look-up of that gives a new inode.
The agent's main thread must never wait, so it gets the lists of a checkpoint as copies in memory.

| Considered | Why not |
|---|---|
| Read all buffers with `pread` | Each reader of a shard takes a span of bytes, and those in memory would pay for a copy |
| Put the new inode under the old descriptor, with `dup3` | Some threads of the store have descriptors of their own, and one of those may be the one that faults |
| Keep no buffers on NFS | A node without a disk would have to stay out of its spare memory, or have its ranks killed |

**Test.** `tests/jobs/in_guests/test_protect_missing_export.py`, on NFS 3 and 4.2, with both answers.

**Cost.** A write to a buffer on NFS now opens the file and waits for the server's disk. Only a node with no room in memory or on a disk of its own makes such writes.

**Left.** An outage that begins in the midst of a task still fails that task. A flush is then tried again. A fetch of an image counts against its host.

Reproducers: withdrawn-export-kills-agents
