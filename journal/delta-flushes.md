# Flushes that write only what has changed

Release 0.3.0 had this design. It has been [taken out](#why-it-was-taken-out), and only its reader remains.

**The problem.** Each flush wrote every byte of a node's shards and parity, and a resume began by writing the version that it had just read. The file server is what a large job has least of.

**A resume** now counts its source as on disk, if all the parts that were written are there, they are at least as many as the job has nodes, and no shard was damaged. Otherwise it writes the version again, which restores its redundancy.
It does not read the parity, so damage there stays until the next checkpoint. The rewrite had also removed unfinished and void flushes, which a test showed; the record of the branch now does.

**A flush** hashes its part in blocks of 256 KiB, and writes only those that its base lacks. The base is an earlier file, which the new folder holds by a hard link.

| Option | Outcome |
|---|---|
| Overwrite the flush before last in place | Not built. A fenced node could then write into a live file, and only one version would be whole meanwhile |
| Clone the old file, and patch it | Not built. Lustre and NFS 3 cannot clone |
| A chain of deltas | Not built. A restore reads ever more files, and none can be removed |
| A delta against the last whole part | Kept, while over half of that part is still used. A model that rewrites three quarters of its state would keep mostly dead bytes on disk |
| A base of only the blocks that two flushes in a row share | Kept, for that model. It costs one more whole write |

MiB written by successive flushes of 40 MiB. Before, each was 40.

| Between flushes | First | Second | Later |
|---|--:|--:|--:|
| 3 MiB change | 40 | 3 | 3 |
| 30 MiB change | 40 | 40 | 30 |

**Cost.** One more pass of XXH3 on the disk's thread. It has 128 bits, since a block may match at any offset: with 64, a node of 100 GiB would collide once in 10^8 flushes. A base may hold dead blocks, up to half of it. It is used again only if its size and time are unchanged, and is not read, so silent damage to it reaches later flushes; their parity covers that.
Where `link` fails, every flush is whole. Images that go [straight to the folder](folder-tier.md) are still written whole.

## Why it was taken out

Both savings confirmed bytes that the job had neither written nor read. The guess that parity covers a bad base was wrong: one node has no parity, and in a larger job the damage adds up over the whole run.
Four bugs followed, none of which 0.2.0 had: [a bad block](bugs/bad-block-spoils-all-later-checkpoints.md), [a base too large](bugs/old-base-keeps-all-later-flushes-off-the-disk.md),
[all parts on one disk](bugs/resume-confirms-version-that-one-disk-holds.md) and [parts cut short](bugs/resume-confirms-version-with-cut-files.md).

| Option | Outcome |
|---|---|
| Read the base back at each flush | Not built. It trades a write for a read, which a cache may answer, and the fallback would still share the base |
| At a resume, read the parity too, and check which machines hold the parts | Not built. It needs a second definition of a safe layout, for files of any release on any disks |
| Write every flush whole | Chosen. "On disk" then means one thing: this job has written and synced all of it |

Writing at every resume went too far. A job on one node that only read a version of five [replaced it with one that had no parity](bugs/reader-on-one-node-strips-checkpoints-parity.md).
So a version in a shared folder, where it does not matter which machine wrote which part, is read back in full and kept.

The same rule has a version [written again when the job's disks change](bugs/disk-checkpoint-is-not-mended-after-losses.md).
