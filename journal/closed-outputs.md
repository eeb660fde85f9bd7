# Closed outputs that cost nothing more

**Problem.** A job of 300 x 128 ranks that write a file each every five minutes has 14 million outputs after 30 hours. Every checkpoint encoded the state of each with the ranks parked,
and at a resume every host fetched, decoded and compared them all.

## Where the states are kept

| Option | Verdict |
|---|---|
| A log in the journal, beside the files | A checkpoint would copy nothing. But the log goes with the journal, and outputs must still be compared under `--adopt-files` and on a disk that has been cleaned or replaced |
| A log in the checkpoint folder | With a folder on each host, it is lost with its host. It would need the store's parity, histories and rewinds once more |
| **Compressed pages in the node's notes** | They are as safe as the images. Each checkpoint still copies them, but after the pause |

Only the last was built. A page has 64 states and never changes. An index of eight bytes for each key finds it by path, by inode or by a folder above.
A rollback compares the pages' hashes, and unpacks only those that the host no longer has.

The states were only half of it. The list of files that would be lost with a host's disk was copied at each cut, and now notes only what leaves it.
And on a local disk each cut looked twice at every file, to list its owner. No node can be parted from a file on the disk of a shared home journal, so those now have none.

## Who checks them

| Option | Verdict |
|---|---|
| Send each state to the host that its path's hash selects | Every host writes to every other at each resume, and that host may not have the file's disk |
| One host merges all into an index on the shared disk | Its work grows with the job, and hosts need not share a disk |
| **Each host checks its own, and asks all about what does not match** | A file with its old inode and ctime has had no later writer, so an ordinary resume asks about nearly nothing |

The questions are hashes, gathered by agreements in rounds of about 1 MiB. A host keeps only the answers that concern it, and then judges as it did with all hosts' states.
The hosts confer before the undo, for the checks that spare the files, and again after it. One conference would not do: the undo may rename a folder over a file that had matched.

Once a file's checksums have been compared, its new inode and ctime are noted. So a copied run is read and asked about once, and not at every later resume.

## Numbers

On three cores of a busy machine, on a tmpfs, one or two runs each. The first table's old figures are those of the bug's report.

| One rank with 100,000 closed outputs | Before | Now |
|---|--:|--:|
| A checkpoint's pause, with nothing new | 2.0 s | 9 to 23 ms, and once 61 |
| A rollback | | 52 to 56 ms |
| The peak of agent and tracer, with all made in one interval. With no outputs it is 30 MiB | 889 MiB | 420 MiB |
| The same, with a checkpoint each second | | 105 MiB, and 75 at the end |
| The same at a resume | | 60 MiB |

| 64 nodes with two outputs each | Before | Now |
|---|--:|--:|
| A rollback | 0.8 s | 0.9 s |
| A resume, from the agent's start | 5.4 s | 2.7 s |
| Its phase `prepare` | 3.6 s | 0.6 s |

To give the freed heap back gained little, since small nodes that live on pin nearly every page ("tracer: do not trim the heap after a checkpoint").

## What is left

- The peak is set by the files that are made within one interval, at about 4 KiB each until its checkpoint. The agent also holds several copies of the pages while it stores them.
- Folders, and files on a disk of a host's own, are still listed whole at each checkpoint. So are the outputs on a local disk once a run has been copied there from another.
- Every host keeps every doubt. Those about files that have gone are packed too, but each cut looks at those that have changed.
- A host that has listed a folder learns of all other hosts' outputs in it. Every host hears, though it does not keep, all questions and answers: many if one rank has removed the files of all.
- Each host lists the home journal several times in a resume, and that has entries for every host.
- A resume now removes earlier jobs' surveys and lists. Their signatures stay, since states name them, and so do the marks by which a backup is told.
