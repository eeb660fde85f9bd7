# The undo log

**Problem.** After a rollback every file must be as it was at the checkpoint. The writer's node may be gone, or frozen with a write in its cache.
Several nodes may have changed one file, and the undo may itself be cut short. Real NFS and Lustre were not available, so the options below were
weighed by their steps, not timed.

## Where the records live

| Option | Verdict |
|---|---|
| In other nodes' memory, through the store | A round trip before each first write. Lost with the power, so `--checkpoint-dir` would need a second way. A truncated file of 10 GB does not fit |
| In one folder of the job | A node's own `/tmp` and a shared folder need different nodes to undo them, and nothing says reliably which is which: a file server sees its export as local |
| **On each file's own file system** | A record outlives a node exactly when its file does. Whoever can see the journal can undo it. A removed file is kept by a hard link, with no copy |

Of the nodes that see a journal, the first to create a file for that round undoes all of it. So nobody has to know what is shared.

## Finding the journals

Each host has a *home* journal, which lists the others. If every host has left its mark in one home, that list is all that is needed. Otherwise, as with a
checkpoint folder on each host's own disk, the home holds no records, and a host tells its neighbours of a journal, and waits for their answers, before it
writes the first record there. They flood it on, and every host adds it to its own list. Asking a majority would be exact in any partition, but takes
n² messages when all hosts start to write at once; in a small job the neighbours are everybody. A job that resumes spreads its lists again before the undo,
for the hosts that have come back with empty disks.

A listed journal that a host cannot see is usually on another host's own disk. So the list also identifies the folder that it was made in. If that
very folder is there and the journal is not, it has been removed, and the job ends.

## One order for all nodes

Node B's old bytes may be node A's new ones, so the records of all nodes need one order.

| Option | Verdict |
|---|---|
| Wall clocks | Two hosts may differ by more than a message takes |
| One log under a lock | A frozen holder stops everybody |
| No order: the first to claim a block or a name records its state | Finds files by inode, which a fence and a recreated folder both change |
| Tickets by exclusive creation | With n nodes at once, about n²/2 tries |
| **The length of a file as a clock** | Read the length, and write one byte there. It never goes back, and nobody waits or retries |

Two nodes may read the same time. Then each had read its old bytes before either wrote, so their order does not matter.

Each node saves a byte once in a version, and only if the file had it at that node's first change. So records are bounded by the files' old sizes,
plus a few small ones for each call by path.

A record of a call by path is true only while its names stay as they were seen, so those are [locked](../src/snapshot/files/recording/name_locks.hpp)
until the call returns. A frozen holder stops only the calls on its names, and only until the rollback.

## A writer that wakes

The node that undoes marks the lost one as fenced, and then reads the logs. A writer appends its record, and then looks for the mark. So a change is
either undone or never made. That leaves writes whose record is already there. They all belong to a *burst* with no end record, and only those files are
replaced by copies. A call by path cannot be fenced once it has passed the check, so one with no end record ends the job, unless the node is known to be dead.

## An undo that is interrupted

Repeating it from the top loses data: after `mv a b; touch a` is undone once, undoing `touch a` again removes the original. So the undo logs its progress before each
step by path, and each step does nothing if it has just been done. An exchange of two names is logged as three renames for that reason.

## Somebody else's changes

Each burst notes the file's size and time before and after it. A state that no burst explains is somebody else's, and the job ends before it touches anything.
A [replay of the names](../src/snapshot/files/undo/lineage.hpp) says which bursts are on one file, and a *mark* stands in for the
end of a lost node's burst. To sync that at every write would be exact on a file server too, but costs a round trip each, so marks are exact only within a budget.
Hashing what the job wrote would be exact on any file system, but would read every byte twice.
That audit let edits through, and [hashes have since replaced it](proving-whose-bytes.md).

## What went wrong

- **Times go backwards.** A state counted as the job's if its time lay between a burst's first and last. Random operations found two false
  alarms: `utime` inside a burst, and inside another node's mapping. Bursts now note the range of times that they saw.
- **An input that changed was real.** One seed failed because installing a package had rewritten `/etc/ld.so.cache`. The system's own files are no longer reported.
- **`--protect-ignore` missed a relative path** that did not exist at the start. Only the test of a whole job showed it.
- **A file that was renamed out of an ignored folder** was taken for somebody else's. Across that edge a file now just appears or disappears.
- **Nodes that race for one name lost a file.** With every node running `echo > new.$$; mv new.$$ latest`, a record that was read early and timed late put the
  original back too soon, and a new file's record then truncated it. A record of contents now goes to its inode's link in the journal, and never to another's.
- **An exchange that was killed before it ran was undone all the same**, since both names exist either way. It is now told by its inode.
- **A lost node kept its locks.** The history checker split off a node that held an `flock` on a file which it had not written since the checkpoint, and the restored
  rank could not take the lock. Locks are now recorded, again at each cut, and those files are replaced too.
- **Found by reading:** a wrapper's background process could write during the undo, into a log that the undo then removed, and all later records of that node
  would have been lost. Changes are now held until the undo is over. And a durable journal did not sync its clock, so after a loss of power
  the next job's records could have come before the old ones.
- **Also by reading:** old records were taken away before the mark that says so was made. The mark now comes first, and is synced.

## Tests

`tests/snapshot/files` drives tracers with no agent. By hand, with `--full`: 300 seeds of random operations by three nodes, with cuts and rollbacks to any
version, and 60 as an ordinary user with read-only files; 200,000 operations whose results must equal those of an unwatched process; and 200 seeds on the FUSE folder.
Those ran before the last two fixes above for races, which `test_races.py` found and checks. The fuzzer `undo_logs` ran 68,701 inputs.
For a loss of power, `tests/jobs/harness/power.py` shuts an ext4 file system down without a flush.

Once, by hand, 500 whole jobs of four nodes ran those random operations, in folders of their own and in a shared one. Ranks, nodes and whole jobs were killed
over 3,000 times, in checkpoints and undos too, and in a third of the jobs the tracers' calls failed now and then with `EIO` or `ENOSPC`. In 476 the files and
each call's result equalled those of a plain run. Seven showed [a wrong `errno`](bugs/link-fails-with-another-error.md). In one, a `copy_file_range` within one
file copied more than in the plain run, probably since a checkpoint went on with it. Thirteen were refused for a shared mapping whose name had been removed, though in
the one that was examined the file had another. Two ended naming a removed file, probably as the making of its link had been failed. One was spoiled by an edit of the program.
