# Rewrites and shared files

**Problem.** Under `--protect` a model took 2.0 to 2.5 times as long with netCDF-4, and 1.4 to 1.8 with ADIOS2. The floor is no stop for a write that destroys nothing, and one hash of its bytes.

## Where the time went

Stops of `bench/writers/tiles.c 2000` on 4 ranks, and of `ocean 4000 1` on 8, with no checkpoint. `perf record -g -e signal:signal_generate --filter sig==17` gives each with its caller. About 900 are the start.

| | Before | Now | What they were |
|---|--:|--:|---|
| netCDF-4: writes | 8,772 | 1,390 | Over half of HDF5's writes go back to a header, in the middle of a block |
| netCDF-4: all | 9,819 | 2,388 | |
| ADIOS2: writes | 177 | 176 | They were covered already |
| ADIOS2: all | 5,333 | 1,535 | It makes two shared windows in each step, and our own `ftruncate` and `mmap` of those stopped |
| `ocean`: all | 2,922 | 2,516 | Each record has an `open`, a write and an `fsync` on each rank |

A cost that no count showed was larger: after each hash in a rank, [the program's own loops ran up to four times slower](bugs/hashing-slows-the-programs-own-code.md). With few stops left but that unmended, netCDF-4 still took 2.9 times as long, against 3.5 at first.
The hashes themselves are 0.1% of its samples, and the reads of what it displaces 0.4%.

With all of it, three runs of 4 ranks gave medians of 1.09 for netCDF-4 and 1.19 for ADIOS2, and 1.63 and 1.74 with a folder. The machine had a load of 50 on 32 cores and a busy disk, so these show no goal as met.

## The design

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What a rewrite displaces | The rank reads it, on a local disk, and notes it in its lane | To open the file again for that, if its descriptor cannot read: the `close` would drop the process's `fcntl` locks |
| Whether it destroys an edit | The range has to have the hash of the rank's last write to just that range | A hash for each block, which would take in an edit beside the write |
| Headers from before the checkpoint | A sole writer's grant lists up to 64 ranges that have been saved, and outlasts its calls that stop | |
| Whether a write before the file's end goes into a hole | A list for each file, in memory that the node's ranks share (`written_ranges.hpp`) | To read it: on NFS that is a call, and the client then writes whole pages back. To find an overlap afterwards: the proof is lost by then |
| A file that is opened for each record | A descriptor's number stays earned, so the rank asks at once: one stop in place of two | |
| Folding the hashes | Long writes that nothing overlaps are passed on unread | |

Folds were two thirds of the tracer's samples. That change, and the list of written ranges, were not measured by themselves.

## Wrong guesses

- **That the file's time shows every edit to a sole writer.** "files: let ranks rewrite headers and fill shared files without stops" trusted it, and had 244 stops for writes in place of 1,390. It [lost edits](bugs/edit-during-write-is-lost-at-rewrite.md).
- **That ADIOS2's stops were its writes.** We had divided one count by the other.
- **That all below the node's highest write could count as written.** Ranks that each fill a region would then have stopped for ever.

## What stands in the way

- **A rewrite on a file server still stops, and costs a `READ` and the `WRITE` that this forces.** That is the look which keeps an edit. Bytes that are still dirty in the client need none, since the look's own flush destroys such an edit.
  But only `cachestat`, from Linux 6.5 on, tells which are dirty, and a look ahead would miss an edit in between. So netCDF-4 on NFS has gained only in its holes, and was not counted again.
- **The first write to each header stops**, after each checkpoint, and so does a rewrite of another extent than before. For HDF5's short-lived files that is about 30 stops each.
- **`fsync` and `ftruncate` stop twice.** The tracer has to sync the hashes before the one, and to see its error. With the `open`, those are half of `ocean`'s stops, and its 40 records hardly earn a grant.
- **With a folder, each new file and each first save waits for a sync.** Watching took 14% of such a run on the busy disk.
- **A write of over 48 MiB stops**, and the tracer hashes it. The rank could split it.
