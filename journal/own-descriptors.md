# The runtime's own descriptors and files

**Problem.** Seven bugs had one cause: nothing told the undo that `mpiexec` is part of the job. It counted as a reader, as a writer and as an outsider, and it went on handing out inodes that an undo had replaced.

## Which inode does a restarted rank get?

| Option | Verdict |
|---|---|
| Never replace an inherited file | A removed file that was kept by a copy has no inode to go back to, and a frozen writer needs the copy |
| Always open the first name again | Wrong for a loop that runs `sed -i input; mpiexec model <input &`: a job would read the next case |
| Follow the name if it has changed during the undo | Misses an undo that was interrupted, and races with the user |
| Follow it if the size and the time are the first ones | Wrong at a resume from the start: `mpiexec` is given the file as the crashed job left it |
| **Follow it to an inode that an undo lists as its own, or that has the first size and time, or in a resume that has not run yet** | Built. The second test is for a full disk, on which the list may be missing |

At a rollback to a checkpoint the restorers open the copy by its name. Their agent takes that description for the processes that it spawns, until the next rollback.

A first draft compared the name with the file's first inode number. Once the agent has let go of that inode, the next copy may get the same number, so the comparison is with the open descriptor.

## An edit of standard input

| Option | Verdict |
|---|---|
| Keep a copy, as of a pipe | Costs memory for large inputs, and the job would not see its own writes |
| Trap the first read of descriptor 0 | The filter goes by number, so each read of each pipeline in a wrapper would stop |
| Note it as opened when rank 0 starts | Refuses the loop above, which is right as it is |
| **Hold it at each cut. Before the first, the agent compares the inode that it has** | Built. A replacement by rename then costs nothing until the first checkpoint, nor after the next |

## The list

The launcher sends the paths of its output and errors to every host, with their inode numbers, since a host may have another file at such a path. Each host adds `--events` and `--output-dir`.
Hosts that are started one by one, with `--node-index`, know only their own.
