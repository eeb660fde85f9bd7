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

Two hosts that make 400 names each took 800 locks, and six took 2,400. `test_held_folders.py` now allows each host 20, and as many ticks.

## Calls to an NFS server

On two emulated clients of NFS 4.2, each with one rank that makes 100 empty files. So no turn is shared. Each figure is one run.

| Calls for each file. Unprotected, 3.6 | Before | Now | Gained by |
|---|--:|--:|---|
| In one folder | 30.0 | 25.9 | The draft, which `open` now makes. `mknod` is exclusive, and brought a `SETATTR`, a delegation to return and an `ACCESS` |
| In a folder for each host | 25.5 | 16.3 | 3 by the draft, and 6 by the held folder |

`nfs_calls.py openfoam --length 0.05` went from 11,343 calls to 8,957, which is from 5.1 to 4.0 times the unprotected run. With a folder it went from 13,076 to 11,496, or 5.2 times. Those runs include other changes to writes and look-ups.

To find the causes, `strace` wrote the tracer's calls to the guest's `trace_marker`, between the kernel's `rpc_request` events. One of OpenFOAM's new files then cost about this, beyond the program's own calls:

| For | Calls | Now |
|---|--:|--:|
| The draft: making it, the fence, the link, its removal | 8 | 5 |
| The lock and the tick, for each turn | 6 | 0 in a held folder |
| The record, the fence and the outcome, for each turn | 3 | 3 |
| Fresh looks at the name and its folders, with those of each `mkdir` that fails | 4 | 4 |
| The descriptor through which the tracer syncs the file | 3 | 3 |
| The grant and the hashes | 5 | 4 |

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
Ranks that each make 30 folders, a little out of step, took 59 syncs, and `test_turns.py` now allows under 50. OpenFOAM gains little, since its first rank makes many files alone.

| Other ways to spare a turn's sync | Verdict |
|---|---|
| Put the record in a symbolic link, which the file system's own log orders before the new name | Not built. The ext4 of our machines has no such log, so we could not have measured it |
| Sync behind the call | The name can reach the disk first. After a power cut nothing then says whose it is |
| Sync the records of names that the job is likely to make | A guess: another task may make that name |
| Make inodes ahead, sync their numbers and births once, and give one to each new name | That is a proof, and the only one that we found. Each inode would have to be given what its folder passes on, and a resume would have to search for them. Not built |

## What stands in the way

- **Twice the unprotected calls** allows OpenFOAM 9 more for each file. The draft, the record and one fresh look take all 9 while a turn has one call, and the draft's 5 are not shared by a larger turn. They are what lets a job outlive a host that falls silent in a creation.
- **In a shared folder hosts still take locks and tick.** The server makes that folder's names one at a time anyway, and a full turn adds 10 calls to its 128 files.
- **To remove or rename a folder still stops all hosts**, and ends their holds. A lock on that folder alone would do, but for another host's call that passes through it by `..`, which no claim shows.
- **With a folder, each turn still waits for one sync.** For OpenFOAM that is 14 in each output at the least, and its first rank's on top.

## Costs

- A host that comes to a held folder waits for up to a second, and so does one that removes or renames a folder. If the holder is frozen they wait until the rollback.
- No file server was timed, and no run had more than six hosts.

## Wrong guesses

- **That the random test had found records out of order.** One seed in fifty left a folder with another time, with held folders and without. The time had moved at the end of the previous seed's job, which removes the folders that a rollback has hidden.
- **That letting go cannot fail.** A holder lets go when it is idle, and so outside any call's wait for a missing export. It would have ended the job, or have forgotten a link that was still there.
