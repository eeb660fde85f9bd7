# Writing the old version behind

## The problem

A node that is 60% full has room for one packed version, and not for two. So its ranks [hold the new one](one-copy.md) until its parity has crossed the wire, and then wait for a second copy.
On the target's ports that is about 9 s for each checkpoint, where a node with room loses about 5.

## The options

| | Verdict |
|---|---|
| Drop a version from memory once a flush has committed it | Each checkpoint would need a whole flush, with its still segments and parity. Every node must agree that the version is gone from memory, or repairs would rebuild it |
| Ranges in memory or in a file, overwritten once their whole group has synced them | A second commit protocol |
| Leave it to the kernel, by keeping both versions in files | The ranks would write at the speed of the limit on dirty pages, which on a file server is the server's |
| **Move the old version's buffers to files of the node's own** | Chosen |

A buffer could already move to a disk [when ranks grow](memory-limits.md), at the same address and with the same checksums. That move now has two steps. The copy is made between checkpoints, by four threads.
The switch comes only when the next checkpoint is planned, and the freed memory goes straight to its images. So a fault at any other time reads no disk.

To the commit protocol nothing has happened: the version has all its shards and all its parity, and promise 12 rests on the parity as before. The files have no names, and are lost with their node.
Nodes need not agree either. One that is late lends, and then all wait as they used to. So there is no new protocol to simulate.

- **No differences are sent.** A stripe mixes still and changed blocks, so nearly every changed block goes as a difference, which would read the old bytes back from the disk. All is sent instead. That lengthens the time until the confirmation, but the ranks run meanwhile.
- **A buffer that a flush holds is not given up**, since a direct write may still be reading its pages.
- **A slow disk is left alone.** After two late copies in a row it skips 4 checkpoints, then 8, up to 64.

## Found on the way

A buffer that had been trimmed stayed mapped beyond its end. A move replaced only the part in use, and the rest kept the whole file in memory.
