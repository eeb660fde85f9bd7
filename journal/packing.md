# Packing images, and keeping what is still

## The problem

A node that is 60% full has room for 0.61 of its ranks' memory. An image was a plain copy, so not even one fitted, and every checkpoint went through the file server.
Real programs' memory packs to about a half, and a fifth to a half of it never changes.

## The codec

One core of an AMD EPYC with AVX-512, blocks of 64 KiB, read from main memory. The inputs are the private memory of LAMMPS (256,000 atoms of Lennard-Jones), GROMACS (a box of water of 12 nm, with PME)
and OpenFOAM (`icoFoam`, 122,500 cells), each stopped some seconds into its run. Speeds are GB/s, packing and unpacking, over the three.

| | LAMMPS | GROMACS | OpenFOAM | Packs | Unpacks |
|---|--:|--:|--:|--:|--:|
| LZ4 | 0.58 | 0.49 | 0.49 | 0.9 to 1.2 | 3.1 to 4.3 |
| c-blosc2 3.3, shuffle and LZ4 | 0.47 | 0.38 | 0.43 | 1.3 to 2.0 | 3.9 to 5.0 |
| c-blosc2, bit shuffle | 0.46 | 0.39 | 0.39 | 1.3 to 1.4 | 3.3 to 3.5 |
| XOR with the word before, and `pext` | 0.56 | 0.54 | 0.70 | 6.7 to 7.1 | 6.4 to 8.2 |
| **Differences at a chosen stride** (`base/packing.hpp`) | 0.52 | 0.44 | 0.41 | 4.0 to 4.6 | 6.3 to 7.4 |

c-blosc2 packs up to a tenth tighter, at a third of the speed. It also allocates, which a saver must not: a parked thread may hold the allocator's lock. So no library was as good.

What each idea gave, by a model of the sizes on the same inputs:

| | LAMMPS | GROMACS | OpenFOAM |
|---|--:|--:|--:|
| XOR with the word before | 0.55 | 0.54 | 0.70 |
| A difference in each half of the word, with the sign folded in | 0.52 | 0.47 | 0.71 |
| The same, six words back | 0.53 | 0.47 | 0.54 |
| The best of 13 predictors for each block | 0.50 | 0.41 | 0.39 |
| Dropping zero bytes in place of unused bits, which `pshufb` would make faster | 0.56 | 0.54 | 0.82 |
| Groups of 16 words, or of 64, with XOR | 0.56, 0.55 | 0.52, 0.60 | 0.71, 0.69 |

So the stride matters most. The codec tries six on four samples of each block, and a block on which none gains a 32nd is stored as it is. Random bits therefore cost a tenth of the arithmetic.

`pext` is not used, since Zen 2 takes hundreds of cycles for it. The used bits mostly form one to three runs, and each run is one shift and one mask for four words at a time.
That, and the samples, cost about 40% of the speed against `pext` on this processor. There is one source for all processors, compiled a second time for AVX2. It has not been timed on a Zen 2.
Allowing widths from 57 to 60 bits gained 0.002, and was dropped.

## Where it runs

The rank packs, on its own core. It first copies each block into its cache, because a difference against a word that changes meanwhile would spoil the rest of the block, where a plain copy only got that word old or new.

Only private anonymous regions of 256 KiB or more are packed. Reading any other can raise SIGBUS, so the kernel still copies those.
A restore unpacks into staged memory. Under `ulimit -v` it cannot stage, and unpacks into a file in memory, which the script empties as it reads.

A rank that lends its memory packs each block only to learn its size. The store packs it again whenever it reads it, and gets the same bytes.

An image's size now depends on its contents, and zeros that become noise can multiply it. So each buffer has a limit. Beyond it the rank only counts, and the next try has the room, or is refused for the true size.

## Still segments

Packing moves every later block whenever one changes its size, so the store could no longer leave out unchanged blocks by their offsets. Blocks that rest now go to a second shard, which later versions share.

The commit protocol does not know of that. To it each version has all its shards and all its parity, so flushes, rebuilds and hand-overs are as they were, and no version depends on another.
The sharing is a second reference to one buffer. Still segments come first in a node's column, keep their offsets, and so are not sent again.

- A block is unchanged if its 128-bit hash is, under a seed that each process draws. A restore checks each still block against that hash.
- The store verifies a still segment before each checkpoint. If it is damaged, the rank writes a new one.
- The process keeps its last table of blocks, and a restore hands it the table of its image. So the segment stays in use after a rollback, on a spare, and after a resume.
- Two fifths of GROMACS rests for just one interval. So a block that has ever changed must rest for three.
- A mapping with pages under `MADV_FREE` gives no still blocks. The kernel took one between a rank's hash and the store's reading of the loan, and the restore then refused the only checkpoint.
- The table is at an address of our own. Where the kernel had put it, a program's `MAP_FIXED` could replace it, and the next save left that memory out.
- The first two checkpoints have no still segment, and the third makes it.

Considered and not built:

| | Why not |
|---|---|
| Taking the whole first version as the still segment | It would be renewed at the third checkpoint, with both copies and the changes in memory at once: more than two versions |
| Making the segment at the second checkpoint | Its size is not known before, so both buffers would need room for everything |
| One arena of chunks for the node, from which ranks take as they go | Every reader of a shard expects one file and one mapping, and a late rank could write into another's chunk |
| A series of versions of its own for still segments | A second commit protocol, and versions that depend on each other, which [lost checkpoints before](delta-flushes.md) |
