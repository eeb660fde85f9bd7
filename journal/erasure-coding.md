# Checkpoints that fit real models: parity across nodes, in reused buffers

## The problem

Version 0.1's store was measured with 4 MiB a rank. With 128 MiB it took 5.8 core-seconds a GiB and six times the state in memory,
and `--protect` saves whole processes of up to gigabytes. Promise 12 had to stay: any two nodes may be lost.

## Copies, striping or parity

All three were built on the same buffers and streams, behind a switch (bba70d2, removed in 83941b2). The striping there
rebuilds only from its fragments. `bench/checkpoints.py`: 16 local nodes, 128 MiB each, that does not compress, in turn, on 32 cores
with a load average of 100 to 180. So processor time is the figure to trust. Medians of six checkpoints, and both samples of the rest
([samples](../docs/data/store/layouts.csv), [with a loss](../docs/data/store/node-loss.csv)):

| | Peak memory, over the state | Core-seconds a GiB | To confirm, s | Pause, over memcpy | Restore, over memcpy | Node killed to restored, s |
|---|--:|--:|--:|--:|--:|--:|
| Version 0.1 | 6.0 | 5.8 | 10.4 | 5.5 | 3.3 | 2.1, 1.9 |
| Two copies | 6.2 | 3.0 | 7.4 | 2.2 | 2.9 | 2.2, 1.2 |
| A local copy, striped over the group with one parity | 4.4 | 2.0 | 4.7 | 2.3 | 2.7 | 2.0, 1.5 |
| **A local copy, and P and Q across the group** | 2.5 | 2.35 | 6.0 | 2.1 | 3.1 | 4.6, 2.3 |
| The goal | 2.75 | 1.9 | | 2 | 2 | |

The pause and the restore are in processor time too. Striping sends half as much and is somewhat cheaper, but it holds every byte twice in each
version. Dropping its local copies would make every rollback cross the network. Memory is what stopped real models, so parity won.
Small versions stay copies: they save nothing worth having, and a lost node's shards then come in one hop. A copy is the parity of a set
of one lane, so it has no code of its own.

**Three goals were missed.** The processor time is 0.40 of 0.1's, not a third. A profile of the store's thread had 28% in the kernel's
copies for TCP, 16% in checksums, 15% in the arithmetic, and most of the rest in TCP. We guessed that frames were too small, but blocks
of 512 KiB in place of 128 saved [under a tenth](../docs/data/store/block-sizes.csv). The pause maps and unmaps the buffer around its copy.
A restore also verifies all of a shard before it overwrites anything. We kept both, since they are what replaces the seal.

## On 34 machines

One core, 4 GiB and a disk each, two of them spares, before LZ4 was added ([log](../docs/data/store/machines.log)). With 384 MiB a node,
versions 3 to 6:

| | Measured | Goal |
|---|--:|--:|
| The store's memory once a version is confirmed, with the free buffers of the last, over the state | 2.5 | 2.75 |
| Time to confirm | 12.2 s | |
| That, over plain TCP sending twice the state from every machine (median machine 12 s, slowest 22) | 1.0 | 1.3 |
| The pause, 0.18 s, over a memcpy | 2.7 | 2 |
| A restore, 0.18 s, over a memcpy | 2.7 | 2 |

The network set the time, as it had for 0.1's 13 s. The first two versions paused for 2.6 s, to allocate their buffers.

| Ranks hold | To confirm | Restore, with two machines of one group destroyed | Restore after the power loss of all | Checksum |
|---|--:|--:|--:|---|
| 800 MiB a machine | 30 to 39 s | 23 s | 4.5 s | Right |
| 2,000 MiB, with the disk's help | 84 to 106 s | 60 s | 9.8 s | Right |

Nothing was killed for memory. A healthy confirmation of over 12 s is reported as a wait for links, beside its progress.

## One operation: a sum along a chain

The options here were weighed by reasoning.

| To compute a parity | |
|---|---|
| Owners push blocks, and the holder adds them up | A holder must tell which contributions it has, across restarts of a transfer. Rebuilding needs other code, and takes a whole group's data through one link. |
| **The holder asks for a sum, which passes through the owners** | The same bytes on the wire. Helpers keep no state, the requester's window bounds every queue, and a rebuild, a copy and a parity are one operation. |

After a loss the whole version is encoded again for the new view, which costs one checkpoint. Patching one group would save that, but needs
a second mechanism for a job with no node outside the group. With one rule, a node without room is gone round by the same step.

Only whole shards have checksums. When a rebuilt one fails its own, the rebuild is repeated without each helper in turn. That is slow, and rare.

## What replaces the seal

A sealed file cannot be reused. `F_SEAL_FUTURE_WRITE` would allow it, but needs Linux 5.1, and the rank would keep a writable mapping for ever.
Instead the writer gives up its descriptor and mapping before it publishes, a reader gets a descriptor that cannot write, and a buffer that
a reader has had is never reused. A stray write by the program is as impossible as before. A deliberate one by root is now detected, not prevented.

## LZ4

Images of four real models under `--protect`, taken within their first minutes, without their pages of zeros ([samples](../docs/data/store/lz4.csv)):

| | Compressed size | Core-seconds a GiB |
|---|--:|--:|
| SCHISM | 0.65 | 1.1 |
| LAMMPS | 0.51 | 1.3 |
| ADCIRC, 4 MiB a rank | 0.26 | 0.9 |
| ROMS, the upwelling case, which is the same all along its channel | 0.016 | 0.12 |

Protecting a GiB costs about 2 core-seconds, so LZ4 loses on the first two. We had expected it to lose on all. A sample of each large shard
now decides, at a fifth or better. The original stays beside it for a fast restore, and at worse ratios that would cost more memory than it saves.
On a network as slow as the one above, LZ4 would pay in time at any of these ratios; the rule does not know the network's speed.

## Would the simulator catch a bug?

`tocsin-sim sweep checkpoints` passed seeds 1 to 3,200. Of twelve planted bugs it caught ten within 200 seeds, nine of them by seed 6.
The other two, committing an abandoned version and settling a rollback early, each remove one of two guards against the same harm.

It missed a real one, because its model did not demand it: a rollback just after a resume went back to the start, since a version from disk is
committed only once it has new parity. The history checker found that within minutes. `Settle` now keeps that version, and a server test holds it.

## What a second reading found

Two bugs, both where more nodes are lost than promise 12 covers and `--protect` falls back on the disk. Each has a test that failed before its fix.

- **A late node missed the loss.** The first node to hear that the newest version was lost had an older one loaded. A node whose `Settle` was
  answered after that took this search for its own, and was given the lost version with no error. The nodes then disagreed, which may end the job.
- **A whole version was called lost**, with "0 of its shards" missing, if its shards had been rebuilt, a further node then took the old parity with it,
  and no disk had it. By the code, the job would go back further while the root gave that version new parity, and a second rollback
  would restore it over older files. A search now ends with the committed version if that is whole in memory.

These come from reading alone. None was reproduced or mended.

| Suspected | Effect |
|---|---|
| A node's refusal of a version lasts as long as the version, even if memory becomes free. | It is no heir for that version |

## Not tried

- A real cgroup limit. The tests show the job a folder in place of the cgroup's files, and set a real limit on address space.
- What the lower priority and the traffic class gain the program.

## On 34 machines

On 34 machines of one core and 4 GiB, with 384 MiB each, the store of release 0.2 held 2.5 times the state, the program paused for 0.18 s, and a version was
confirmed as fast as plain TCP moved twice the state. With 800 MiB and with 2,000 MiB each, a job ended with the right checksum after two machines
were destroyed, and after the power loss of all ([log](../docs/data/store/machines.log)).
