# Hashing each byte once

## The problem

With all cores at work memory is the limit, so the cost of a checkpoint is its number of passes over memory. A shard's checksum was one XXH3 of all its bytes.
That can be computed only in order, and by one thread, so nobody who had a block in the cache could contribute to it. These passes did nothing but hash or compare:

| Pass | Over | Now |
|---|---|---|
| The intake, for the whole and for each unit | Every new image. A lent one was packed again for it | The rank hashes while it writes |
| The search for changed blocks | A lent image was packed once more | Units whose checksums differ have changed, and are not read |
| The same search | Every still segment, just after it was verified to be kept | The same buffer is the same bytes |
| The sender of a block that was not aligned to units | A quarter of what was sent | Images and still segments are whole units, and come first in a column |
| After a rebuild or a copy | The whole shard, on one worker | Each unit is hashed as it arrives |

A rebuilt shard also had no checksums for its units, so the next version was sent whole, still segments too.

## The checksum

It is now the XXH3 of the checksums of the shard's 64 KiB units (`base/shard_checksum.hpp`).

| For the plain checksums that releases have stored | |
|---|---|
| A field that names the kind | Each old index would need a decoder of its own, down to each shard of each manifest. An old shard is flushed again in a new part, so the part's format cannot say it either |
| **Accept either** | No index changes. It doubles the chance that damage passes, to 2^-62 or so. Only an old shard or a damaged one is hashed twice |

## From the rank to the store

The rank hashes its packed blocks as it writes them, and ends the image with those checksums. The store hashes only the rest: the tables, the plain pages, and the images of relatives.
A table in the image needs no message and no second file, and is the same for a loan. One that is damaged is ignored (`BlockChecksums::adopt_table`).

So an image is protected from the moment that it is written. Before, damage ahead of the intake was taken for the program's data.

Equal checksums of 63 bits are not taken for equal bytes: such blocks are still compared.

## Measured

`bench/pool.py -- --checkpoint-memory 100G` on 32 idle virtual cores of an AMD EPYC, one job each, before the changes above. Each cell has e21f217d, and then packed images.
A copy took 0.29 to 0.35 s and a send 0.83 to 0.89 for the 32 ranks, and 0.54 and 1.6 for the 12.

| | 32 x 512 MiB, numbers | The same, random bits | 12 x 2 GiB, numbers | Goal |
|---|--:|--:|--:|--:|
| The pause, in copies | 1.17, 1.06 | 1.20, 0.86 | 1.21, 1.37 | 1.5 |
| Until confirmed, over a copy and a send | 2.13, 1.17 | 2.47, 1.61 | 1.46, 0.97 | 1.5 |
| The same, in the first four checkpoints | 2.81, 1.64 | 2.54, 2.68 | 1.64, 1.35 | |
| Lost to the program | 1.08, 0.69 | 1.11, 0.79 | 0.75, 0.52 | 1 |
| A node's loss | 1.79, 1.28 | 2.08, 1.65 | 1.52, 1.13 | 1.5 |

The changes above, but for the intake, with random bits: 67d2f5df and the result in turn, three jobs each, on a noisier host.

| | Before | After |
|---|--:|--:|
| The agents' core-seconds for a checkpoint | 28.4, 29.4, 30.5 | 22.8, 23.2, 24.4 |
| Until confirmed, over a copy and a send | 1.95, 1.65, 2.00 | 1.67, 1.40, 1.57 |
| Lost to the program | 0.94, 0.84, 0.94 | 0.83, 0.82, 0.80 |
| The pause, in copies | 1.03, 0.95, 1.12 | 1.17, 0.95, 0.98 |
| A node's loss | 2.31, 2.17, 2.27 | 2.70, 2.14, 2.15 |

So a node's loss has gained nothing that can be measured. In both builds a rank's kill took 1.3 to 1.6 s, where the first table's had taken 0.66, and the loss is slower by as much.
The likely cause is that a restore now gives a process the small pages that it had.

A profile of the workers with random bits had 15% in the kernel's copy out of the socket, 14% in hashes, the intake's among them, and 12% in the arithmetic. Most of the rest was TCP's work for each packet.

## Not done

| | Why not |
|---|---|
| Sharing unchanged parity between versions | In a group of 20 with 30% still, its copy is about a fortieth of a checkpoint's traffic to memory, by count. Each parity would need several buffers |
| Dropping LZ4 for images | Its sample reads 512 KiB of each. Packing looks at most nine words back, so a field that repeats by rows still gains |
| Restoring while the rebuild goes on | With random bits the rebuild took 1.43 s and the spare's restore 0.40 after it. A restorer would have to wait for each block, and begin again if the shard's checksum then fails |
| Rebuilding while a node is only suspected | Only its observers know of a suspicion, and not the spare. A pause that costs nothing today would move a whole group's checkpoints, perhaps over the congested network that caused it |
