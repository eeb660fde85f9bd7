# Saving a checkpoint without a majority

**The problem.** Nodes without a majority exit at `--outage-timeout`, and took the newest checkpoint with them. A flush needs every node of the view, and they can evict nobody.
The commonest case is a job of two nodes whose first falls silent: the second holds the whole version, and wrote nothing. The next run repeated all work since the last flush.

**The rule.** Each such node writes its own part into a folder that is named after the layout, and marks it `salvaged` if it has heard that the version was confirmed. It commits nothing and removes nothing.
A new job takes a salvaged version if it is not void, is newer than every committed one, and can be made whole, and if the newest committed one has its [majority of disks](disk-majorities.md).

A confirmed version is an ancestor of whatever the other side did, unless that side has recorded a branch, which makes it void. The committed flush's majority shows that no missing disk has a newer one.
The undo records reach back to the committed flush, and so to the salvaged version too. There is still only one job: no rank runs, and nobody is evicted.

| Option | Outcome |
|---|---|
| Let the minority shrink its store's view, and flush as usual | It would commit, and remove older flushes, in a folder that the other side is using |
| Take any whole flush that lacks a commit record | A root may have flushed a version that the survivors then abandoned |
| Ask for a majority of the salvaged parts | The nodes that write them are a minority, as a rule. And three of five can all be cut off, one after another, while two go on |
| Commit the salvaged flush when it is resumed | The next flush would then need only half of its few parts, and disks that hold the older flush could pass that off as the newest. So the older one stays the one to supersede |

**Before the first flush** there is no majority of disks to ask, so at first nothing was salvaged. Now each node leaves an empty part when a run begins, and a job that sees all those parts takes the salvaged version.

| Option | Outcome |
|---|---|
| Take it whenever no committed flush is in sight | The disk of a host that was cut off would pass checkpoint 1 off as the newest, though the others had gone on for days |
| Commit an empty version at the start, and ask for a majority of it | The first real flush would need half of those disks. A job that had lost more in its first hour could never save again |
| Ask for all the parts, and nothing of the first flush | Chosen. Whichever of the first disks confirms a flush removes its part. That misses only a first flush that was confirmed by newcomers alone |

**Without `--checkpoint-dir`** nothing is written, with or without a majority. Such a job does not record the state of its outputs at each cut, nor its standard input, and syncs neither them nor its undo records.
A later run could not prove that the files are those of the checkpoint. To record all that is what `--checkpoint-dir` costs. A failed job would also leave a copy of its memory, unasked, where promise 14 allows no file.
