# Cutting a file without a lease

**Problem.** An undo looks at a file, and then cuts it. A write that lands between the two was lost, wherever the undo got no lease: on a file server, and on a local disk while any other process had the file open.
A file server that took a second to truncate [showed it](bugs/write-before-rollbacks-cut-is-lost.md). People follow their logs with `tail -f`, so the cure had to keep the inode.

| Option | Verdict |
|---|---|
| Undo in a copy, and keep the old inode | Built earlier, and dropped. `tail -f` goes silent at each rollback. A writer that holds the file open is stranded for good, which is a far wider window than the one that it closes. It needs a cap on the size |
| The same, and put the old inode back afterwards | Each file is copied, and the name changes hands twice. The cap stays |
| Copy only files that nobody follows, by their time of access | `noatime` hides a follower, and one `cat` would switch the cure off |
| An empty stand-in at the name | A reader would take it for the file, and get wrong data where it should get an error |
| Grow the file to the largest size first, so that appends fail | A follower starts to read terabytes of zeros |
| Read on from another thread during the cut | It only wins the race more often |
| **Move the file aside, cut it there, and move it back** | No copy, no cap and the same inode. `>>` makes a new file meanwhile, which is kept |

Writers who come often are not the case to design for: they have written since the checkpoint, and the audit has ended the job. The one at risk writes once, and so has not looked the name up lately.

## Moving it back

NFS has no `RENAME_NOREPLACE`, and a look followed by a rename would only move the old window to the end.

| Option | Verdict |
|---|---|
| `link` it back, and `unlink` the hidden name | A silent node's `link` could land after the job had removed the name. And a follower on the same client makes NFS keep the hidden name |
| **Reserve the name by a hard link to a symbolic link, and rename over that** | The server refuses the link if the name is taken. The symbolic link leads writers to the file, and a late link fails once the next undo has removed its source |

The file is read before it is moved, so it is away only for the change itself. The undo's record of that change is synced between the move and the last look, which gives an `echo` that had just opened the file time to finish.

## One move for each file

An undo used to open, examine and sync a file once for each record. It now undoes a whole *run* of one file's records at once.

**Wrong guess:** that records of different files can always be reordered. The undo of a move out of an ignored folder copies a file back as it was at that moment, and two tests failed. Such a step now ends all runs.

## Cost

One undo on bindfs, three runs each in turns, on a machine with a load of 40 to 80. The first pair of each row met the highest load.

| | Before, in s | After, in s |
|---|--:|--:|
| 200 old files with a line added | 1.57, 0.48, 0.47 | 3.37, 0.84, 0.93 |
| 200 new files | 3.99, 0.86, 1.79 | 1.60, 1.60, 1.66 |
| 500 scattered overwrites of one file | 2.39, 0.96, 1.03 | 0.52, 0.51, 0.54 |

So the move costs 2 to 4 ms for each file, and the runs alone halve the last row. A leased file is not moved.
Whoever opens the file by its name in those milliseconds does not find it, and an NFS client may believe that for up to a minute.

## What is left

A write that needs no look-up [cannot be saved](limits.md#a-write-to-an-inode-that-the-undo-cuts). A rename onto the name, between the reservation and the move back, is overwritten, as at every step that gives a name on NFS.
