# What an undo costs for each file

## The problem

An undo took about as long as the work that it undid, or longer: 0.5 to 1 ms for each small file that the job had made. Holding results by copy doubled the undo of a large file.

## Where the time goes

`strace` of the tracer, while it undoes 100 new files of 1,000 bytes and holds their bytes, showed 250 system calls for each. The floor is about ten: open, read, lease, a record of progress, and the removal.

| Calls for each file | Why |
|--:|---|
| 100 | The way to the file is walked a dozen times, folder by folder, so that no other user's link is followed |
| 68 | `statx`. Nearly each is made twice, since one look may be torn |
| 31 | Reads, most of them of the log |
| 50 | The lease, the records, the held copy and its note, the link that outlasts the removal, and the removal |

## What was tried

| Change | Gain | |
|---|---|---|
| One `openat2` that refuses all links, and the walk only if that fails | 250 calls became 176. More with a deeper folder than these four levels | Kept |
| The first read of a file has a buffer of 8 KiB, and had 256 KiB to fill with zeros | Not measured by itself | Kept |
| Held bytes are copied by `copy_file_range` | For 512 MiB on ext4, 0.35, 0.35 and 0.46 s against 1.40, 0.41 and 0.42, and 0.2 s without holding. So next to none there; a file system that shares blocks was not measured | Kept, since it replaced a second way to copy |
| No note of an emptied file's path, if nobody has the file open | It was 13% of a profile on ext4 | Not built: if the undo then dies, a late writer's bytes are kept under no name |
| Holding a whole file by a link | At most the 0.15 s above | Not built, see below |

With the first two, 5,000 files on a tmpfs took 1.77, 1.97 and 2.34 s, against 2.40, 2.34 and 2.52 s, in turn on a busy machine. The work itself took 2.3 to 2.9 s.

## What stands in the way

An undo empties a new file before it removes it, so a held link needs another inode in the file's place. Somebody may open the old inode meanwhile and write to it later.
The way that is safe against that, which a lost writer's file takes, hashes the file and keeps it until the end of the run. That costs more time than the copy, and more room.

The remaining calls come from steps that each look at the file afresh, so that the undo can be interrupted between any two. To share those looks, a new file's creation, writes and removal would have to be one step.
The memory for each file, about 6 KiB, is unchanged.
