# Proving whose bytes an undo destroys

**Problem.** An undo cuts, overwrites and removes files that other people can write too. It used to judge by times and sizes, with a checksum where a budget allowed. Whatever those did not show
counted as the job's. Each fix closed one case and left the next: seven known issues remained, six of which lost data.

**Rule.** A byte is destroyed only with proof that it is the job's. With proof that it is not, the job ends and touches nothing. Otherwise it is kept.

## What proves a byte

| Option | Verdict |
|---|---|
| Keep everything, and drop what the job writes again | Needs no proof, but copies all output since the checkpoint (about 1 s for each GiB), and every log with timings in it stays kept |
| A checksum of the whole file after each burst | What there was. It reads the file again, so it had a limit, and it takes in whatever an outsider wrote during the burst |
| Read each write back, and hash that | The same flaw, in a shorter window, and a killed node has no record of its last write. Used only where the bytes cannot be seen earlier, as in a pipe |
| **Hash the call's buffer before the write, in pieces of 4 KiB** | The record is there before the bytes are, so no kill can come between them |

`copy_file_range` and `sendfile` are hashed from their source file. A file that the job moves in from an ignored folder is hashed as it arrives.

## Writes over writes

A Fortran record marker or an HDF5 header goes over a part of an earlier piece, whose hash then proves nothing for the rest.

| Option | Verdict |
|---|---|
| Leave the rest unproven | Up to 4 KiB kept for each such write, and for good if it holds a time |
| Split the earlier piece in memory | A map of all pieces, and it fails when the earlier one is another node's, or from before a checkpoint |
| A hash that can be added and subtracted, one for each block | One number a block, in any order. But a write whose outcome is unknown spoils the sum, and two nodes that race accuse each other |
| **Record the bytes that a write displaces in the two blocks at its ends** | The undo takes writes back in memory, newest first, and earlier pieces match again. No state, and any node |

## Writes that move

With `O_APPEND`, or a shared offset, the place is known only afterwards. To look it up then would leave the writes of a killed node without one, and with 64 ranks on one log some are always under way.
So the record has the offset as it was before the call, and the undo searches: a write that was pushed on starts where another was recorded, or where another ends. Each record is used once,
or a program that writes single bytes would vouch for anything.

## A lost node's last records

| What is lost | Its records |
|---|---|
| A rank, a tracer, or all of a node's processes | Are in the kernel's cache before the write starts. None is lost |
| A node that freezes or is cut off | It looks for the fence after each record that is synced, so a write either has a record that the undo reads, or never starts |
| A file server's client, or the power | The cache goes, and data may have left it before its record did |

Only a sync before each write closes the last case, and costs a round trip. So records are synced before each write while that takes under a twentieth of the time, with a second of credit. That covers logs,
which are slow and hold the timings. Faster writers sync twice a second. Their data leaves the cache only at `close`, `fsync` or write-back, and is mostly bulk, which the job writes again unchanged.
What remains is kept, never destroyed. The last record says whether the next would have been synced, so the undo knows when a log is complete and may accuse.

## Keeping the log small

A counter that is rewritten a million times must not cost a million records. When a file's records outgrow 256 KiB and a thirty-second of what they cover, the tracer matches them against the file,
as an undo would, and replaces them by hashes of the proven runs. Writes that have moved stay as they are, up to the file's size.

A hook inside the process can make the same records later: they need only the buffer, the offset before the call and, for a write into existing bytes, two short reads. Their order does not matter.

## What cannot be proved

- **Stores through a mapping** have no call. `inotify` and a lease could show that nobody else had the file open, but only on one host, and not while its tracer is dead. Dropping the bytes once the job
  has stored anything there would lose an outsider's correction of one of the job's values. So they are kept until they are the same again, and a mapped counter stays kept.
  The next step is that proof for a local disk. `inotify` names no process and merges equal events, so the tracer has to match them with the job's opens, its own, and those of other nodes on the host.
  A read lease at the undo then shows that no writer is left.
- **A file that a copy replaces** may be open on another host. It keeps a name until the job's end, with hashes of what it held and of the lost node's writes that had yet to land. Only the last such file of each path is kept, if the earlier are unchanged.
- **A buffer that changes while it is written** has wrong hashes. So a mismatch ends the job only if the inode also shows a change that the job did not make.
- **A resume that is refused after its undo** has destroyed bytes that were provably the job's, and that nothing will write again. When the check before the undo is in doubt about an output, the undo
  holds copies of those too, until the next checkpoint.

## Writes after the last look

| The write | Option | Verdict |
|---|---|---|
| Comes through a descriptor of a file that the undo has removed | Search `/proc` for holders | Sees one user on one host |
| | **Keep the emptied inode by a link in the journal** | It takes no room, and any size at the job's end is somebody else's. On a local disk a lease proves at once that nobody has it, and the link goes |
| Falls between the look and the cut | **Hold a write lease from before the look until after the cut** | Every other `open` waits. It is granted only on a local disk, and only if nobody has the file open |
| | Never cut, and always put a copy in place | Closes the rest, but every rollback would copy every log and history file whole, and `tail -f` would go silent |
| | Look again after the cut | The cut has set the size and both times, so nothing is left to see |
| | A lock | Only a writer that locks would wait. NFS has no truncate that is conditional on the size, as far as a client can ask |

Without a lease, the file is [moved aside](cutting-without-a-lease.md).

## A lost writer without a copy

A silent node's open files were all replaced by copies, which takes each file's room and time again. On a local disk each write now looks for the fence. So if the node's write log shows no call under way
and no mapping, it can change the file no more, and nothing is copied. That does not help a file server's client, whose cache may be flushed at any later time: files that it wrote in its last second are still copied.
A cure there needs the client to say what it has flushed, or the server to fence it.

## Evidence

`test_random_outsider.py --full` ran 500 jobs of three nodes, each with up to four rollbacks in the midst of a busy log, half of them with a node killed.

| Jobs | Outcome |
|---|---|
| 250 that nobody disturbed, and that map nothing | Every tree was right, and nothing was left kept |
| 250 with an outsider who appends, overwrites, stores, rewrites or replaces, and often puts the time back | No byte was lost. Of 484 edits, 292 stayed in place because the job ended, 115 stayed while it went on, and 77 were kept |

The first run failed in two jobs, from [an older bug](bugs/removed-file-comes-back-with-later-writes.md). Real NFS and Lustre were not tried.

## Cost

One rank on ext4, three runs each in turns, on a machine with a load of 80 on 32 cores. Trust the tracer's CPU time more than the rest.

| | Tracer's CPU, before | After | Rollback, before | After | Journal, after |
|---|--:|--:|--:|--:|--:|
| 20,000 appends of 50 bytes | 47-53 µs each | 64-87 µs | 0.02 s | 0.04-0.05 s | 0.6 MiB |
| 20,000 overwrites of 8 bytes | 59-80 µs each | 88-155 µs | 0.02-0.03 s | 0.04-0.06 s | 0.8 MiB |
| 1 GiB in writes of 4 MiB | 0.03-0.10 s | 0.23-0.42 s | 0.09-0.13 s | 0.41-0.46 s | 2.4 MiB |

So one tracer hashes about 3 GiB/s, which now bounds what all of a node's ranks can write. A hook inside the process would lift that. On a file server, a write into existing bytes also costs an `open` and a read.

## Wrong guesses

- **That a replaced file's hashes and the job's own could be matched in any order.** Taking back a write that had already landed spoilt the hashes of the whole file, and every replaced file stayed kept. Only writes that the file does not show are noted now.
- **That the inode would always show an outsider.** Nodes that take turns at a log stop looking at it, so an outsider's line was kept where it could have stayed in place. Such files are now always read.
- **That a mapped file would come out the same again.** Both of the suite's own random programs count in one.

## When the job's own bytes stay kept

A job that nobody disturbed leaves nothing kept, with these exceptions:

- It stores through a mapping, and by the next checkpoint has put other values there, as in a counter, or has given the file a new name.
- It loses a file server's client, or its power, while it writes faster than its records can be synced, and those bytes differ when it writes them again.
- It loses its power within seconds of making a file, and the bytes differ likewise.
- A lost node's write reaches a replaced file of over 64 MiB late, and the job has since overwritten older parts of that file.
- A kill cuts one of its overwrites short, a second fault interrupts the rollback inside that file, or two of its writes to the same bytes have raced, and those bytes differ likewise.
