# Which version the files belong to

A job that goes back to version A takes its files back to A. Every newer version then stands on files that no longer exist. The store used to
take the highest stamp that it could read, so such a version came back whenever its files did: from a lost root, from nodes that woke, or on a
disk that had been away. Three rules now prevent that.

**A search takes only what is vouched for**: a flush with a commit record, or of a version that this job knows to be committed. A record is added
only after every live node has heard of the commit, and no rollback goes behind that. So what an ordinary rollback abandons never has one, and
such a rollback writes nothing. An unfinished flush is no longer resumed, even if it is whole; it was never confirmed.

**A search that may leave a recorded version behind starts a branch** (`protocol/checkpoints/history.hpp`), like a timeline in PostgreSQL: "the
versions after A and before this stamp are void". That is each job's first search, which cannot know what absent disks hold, and a search that
accepts an older version. The root first tells all nodes, and only then has them write it. Otherwise a lost root could leave a record, stamped
by its own clock, that voids the versions which the survivors go on to save. No file changes until every disk has synced the record, or
has failed or stalled. And none writes it until every host has found that its journals reach back to A: a run on old disks, which is then
refused, would otherwise void the checkpoint that it should have had. (A plain `tocsin_restore`, which undoes no file and passes over no version that it sees,
waits only a second for that.) The record is the name of an empty file, which a full disk still takes.

**Stamps go by the clock, and a version names its job.** A protected job used to count its runs from what its folders held, so two jobs that
shared no disk gave the same stamps, and a discarded job could have the higher ones. A run now begins above the time of day and above all
that it sees. The undo records have the same stamps, so those on an old disk come before the version and are not undone.

If the disks hold only void versions, the job refuses to start. It cannot tell whether the run that voided them began afresh on purpose.

Before a node writes a flush, it removes what is void, and what earlier jobs or its own last flush left unfinished. A first version removed every
older flush without a record. The simulator showed that a fenced root then removes the one that the survivors are writing. It also showed that a lost root
could add a commit record to a flush that the survivors then removed, which made an intact older version unusable. So the record now waits until
every node knows that the flush is written.

## What lost

| Alternative | Why not |
|---|---|
| Remove the newer flushes before going back | It reaches neither a disk that is away nor a node that is still writing |
| A record at every rollback | It would put the disk into every recovery from memory |
| Refuse disks of two jobs | An old disk should cost time, and nothing else |

## What no record can do

A job that has none of the disks of the run that went back does not learn of the branch. Jobs that shared no disk are ordered by their clocks alone.

## The simulator

Its model had no files, and a disk that was emptied never came back. It now keeps the versions to which the files can still be taken, and hosts
leave and return with their old disks. `planted_bugs.py` shows that it now fails if branches void nothing.

## The rules as built

A flush writes the whole version, and shares no file with an older one. The same version is written again in three cases:

| Case | When |
|---|---|
| A job has resumed from it | At once, while the program runs. In a shared folder the job first reads all of it back, and syncs and keeps it if every byte is right and a new flush would add no parity |
| A host has joined, or one with a folder of its own has been lost | As soon as the version has all its parity again |
| Its flush has failed | After 4 s, and then at doubling intervals. Also at each `tocsin_wait`, and when the job ends |

Only a version with a commit record is resumed, or one that nodes that were cut off have [salvaged](salvage.md). Before a job goes on from one, or begins afresh, each node notes that in a file `.tocsin-branch.*`.
All newer versions are then [void](histories.md), even on a disk that comes back later. If the disks hold nothing else, the job says so and does not start.
Nor does it begin afresh on disks whose records show a version that none of them holds. A version that was salvaged before the run's first flush needs all the disks that the run began on, which `.tocsin-start.*` counts.
Jobs that have shared no disk are ordered by the time of day.
