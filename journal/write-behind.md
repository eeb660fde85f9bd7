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

## What it gains by itself

617e1b05 and ebfd38ed ran in turn on an idle machine of 32 cores, each with `bench/pool.py --ranks 30 --nodes 5 --mib 80 --checkpoints 3 --kills 1 --gap 4 -- --checkpoint-memory 650M`. They lack `--gap`, so its one line was added.
The loopback was held to 6 Gbit/s by `tc`'s `tbf`, so that the first hold lasted over 2 s. Every repeated step gave the same sum. Seconds, for the fifth to seventh checkpoints:

| | The pause | Until confirmed | Lost to the program | A kill; a node's loss | GiB written | Withheld by the hypervisor |
|---|---|---|---|---|--:|--:|
| Before | 1.93, 1.93, 1.92 | The same | 1.94, 1.92, 1.92 | 0.33; 1.48 | 0 | 7% |
| Behind | 0.10, 0.10, 0.09 | 2.88, 2.88, 2.87 | 1.04, 1.31, 1.05 | 0.38; 1.52 | 6.45 | 13% |
| Before | 1.92, 1.92, 1.93 | The same | 1.93, 1.89, 1.94 | 0.29; 1.46 | 0 | 3% |
| Behind | 0.09, 0.08, 0.09 | 2.88, 2.86, 2.85 | 1.66, 1.66, 1.66 | 0.38; 1.51 | 6.45 | 3% |
| Before | 1.92, 1.93, 1.92 | The same | 1.92, 1.92, 1.94 | 0.30; 1.49 | 0 | 4% |
| Behind | 0.08, 0.08, 0.08 | 2.87, 2.85, 2.85 | 1.84, 1.57, 1.65 | 0.32; 1.51 | 6.44 | 2% |

**The pause falls twentyfold, and the program gains only 14%.** The first pair shows more, but its host was busy, which slowed the steps that the loss is measured against.
All of the state is sent in place of what has changed, so the port is full for half as long again. The model's halos share that port, and our reading is that they queue behind the checkpoint.
One queue for all nodes is the worst case for that. A program that sends little should gain nearly the whole pause, but none was run. What the copy to disk costs between checkpoints is not counted either.

So [the estimate](../bench/estimate.py)'s gain of up to 1.6 points is not confirmed.

Our first try did not write behind at all, and its events only said that 0 bytes were copied. Nine nodes shared one disk, which must then have room for 648 times one node's copy.

## Found on the way

A buffer that had been trimmed stayed mapped beyond its end. A move replaced only the part in use, and the rest kept the whole file in memory.
