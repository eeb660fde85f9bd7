# Folders that one host holds

**Problem.** Every turn of every host made links in one folder of locks, listed that folder, and wrote to one `clock` file. A server changes one folder one call at a time, so the whole job's calls by path were serial,
even if each rank wrote only in a folder of its own. With a `--checkpoint-dir` each turn also synced its records, and a checkpoint synced each output by itself.

## Which records need an order

| Records | Why |
|---|---|
| On one name, or on a name and a folder above it | Each is true only after the earlier ones |
| On one file's contents | One node's old bytes may be another's new ones. Writes take no lock |
| **On any two names in one folder** | Each has the folder's time before and after its call. In another order the undo takes the job's own time for somebody else's, and leaves it |

We had overlooked the third. It means that only a whole folder can do without the clock.

| Option | Verdict |
|---|---|
| A creation only reads the clock, and ties are harmless | Wrong, by the third row |
| A creation takes no lock, since its `link` is exclusive | A rename that has found the name vacant replaces the new file, and the creator then takes an old file for its own |
| The same until the job's first rename or removal, which waits for the creations under way | It has to read every node's log, and the next rename of any model ends the gain |
| Sixteen folders of locks, by the hash of the name's folder | A turn of 128 ranks with a folder each then takes 48 calls in place of 10, and lists as many bytes |
| Locks and clocks among the agents | The only way that helps in a shared folder too. It needs a new protocol, and a tracer that waits for its agent. Not built |
| **A host locks a folder with all below it, and keeps the lock while it is busy there** | Built: `recording/name_locks.hpp` |

Only the last was built. The others were weighed by their counts.

## The design

Each lock now also names the folders above its path, as a database's intention locks do. A host that comes back to a folder, and sees no such key for it, *holds* it.
Its turns there take no lock. Those that only make names do not tick either: they keep the time of the host's last tick, which came after all that other hosts did there.
A rename, a removal and a write to an old file still tick, since another host may have written that file without a lock. No record has changed, so nor has the format.

A host that needs a name below a held folder leaves a request, and the holder looks for one after 50 ms, and then ever more rarely, up to once a second. It also lets go if it has had no turn since its last look.
A holder that was asked takes no folder for a second, and for twice as long each time. A folder in which a host has met another is not tried for an hour, and the journal's own folder and those above it never are.
A path through another mount than the journal's may lead anywhere, so its lock excludes all held folders.

The first draft held a shared folder whenever one host came first to an output. The other 299 would have waited for it, and then tried each of their 128 calls alone.
So hosts learn from each listing which folders are shared, and a turn that has lost all its names stays together.

## Syncs

A sync cost the same, within the noise of this shared disk, whether its log was appended to, allocated ahead or written with `O_DIRECT`. So only their number can be cut.

| stokesI, `--length 0.1`, 8 ranks on 3 cores | Before | Now |
|---|--:|--:|
| Syncs of outputs and their folders | 1,171 | 1, and a `syncfs` |
| Syncs of the undo log | 453 | 402 |
| Syncs of the write log, each of which brings one of those | 172 | 180 |

**Many outputs are synced by one `syncfs`**, from 512 inodes on a disk. For 1,100 new ones that took 0.04 to 0.11 s, and 32 threads of `fsync` 0.22 to 0.33. With 128 threads, or with all write-backs started first, they were no faster.
It also waits for other programs' dirty pages, so a few files are still synced one by one.

**A turn waits for company**, as a database's group commit does: for as many calls as the last turn had or held up, and for no longer than the last sync took. A rank that is alone never waits.
