# Watching files without touching an NFS client's caches

## The problem

The tracer shares its host's NFS client with the ranks. What it read there changed what they wrote and saw, with no fault at all:
[wiped records](bugs/nfs-rank-wipes-neighbours-record.md), [stale old bytes](bugs/nfs-rollback-restores-stale-bytes.md) and [stale sizes](bugs/nfs-stat-gives-size-before-the-write.md).

## The options

Only the chosen ones were run.

| Cache | Option | Verdict |
|---|---|---|
| Pages | Drop them before each read | Cures the stale bytes, but leaves a page for the rank's next write to send whole |
| Pages | Drop them after each read | A rank that writes in between makes the page dirty, and it stays |
| Pages | **Read with `O_DIRECT`** | Chosen. NFS needs no alignment for it |
| Attributes | Never list a folder on NFS | A rollback could then restore neither the folder's time nor its order |
| Attributes | **Ask the server again at the program's next look** | Chosen. It needs `stat` to stop |

An undo still writes through the cache, and drops those pages afterwards, since no rank runs meanwhile.

## Cost

Calls to the server for each file of 4 KiB, by one rank on Linux 6.1 in an emulated machine. Each is the mean over eight files in one run. Nothing was timed.

| Action | NFS 3: unprotected | 0.3.0 | Now | NFS 4.2: unprotected | 0.3.0 | Now |
|---|---|---|---|---|---|---|
| Create | 2 | 16 | 16 | 3 | 17 | 17 |
| Reopen and append | 3 | 7 | 7 | 3 | 8 | 8 |
| Reopen and overwrite | 2 | 7 | 11 | 3 | 10 | 13 |
| Reopen and overwrite 10 bytes, ten times | 2 | 18 | 41 | 3 | 10 | 32 |
| `access` | 0 | 0 | 0 | 0 | 0 | 0 |
| Remove | 1 | 12 | 14 | 1 | 16 | 17 |
| Create and rename | 4 | 31 | 31 | 4 | 34 | 34 |

These include the reads for [overwritten edits](bugs/rollback-reverts-users-edit-of-rewritten-file.md). The worst case is many small overwrites, each of which now costs a flush and a read.
The checksums of inputs, and with `--checkpoint-dir` those of outputs, are now read from the server and not from the cache.
