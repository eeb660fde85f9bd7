# Readers and archivers of a running job's output

**Problem.** People use a model's output while it runs. A notebook that had a finished netCDF file open held HDF5's shared lock, so the next restore waited 300 s for that lock and ended the job.
A reader without a lock saw the file shrink, and one with a mapping got SIGBUS. And `mv` or `gzip` of a finished file made the next fault fatal, if the file was older than the checkpoint.

## Readers

The reader keeps the inode, and the job goes on in a copy, as it does for a lost node's locks (`undo/readers.hpp`). The hard part is to know when.

| Option | Verdict |
|---|---|
| Always undo in a copy | Each rollback would copy every open output, and `tail -f` would [go silent](cutting-without-a-lease.md) |
| Replace whatever somebody has open | The same for `tail -f`. It also strands whoever appends to a log |
| Replace what the job had closed | `close` does not stop for the tracer, and a log that is reopened for each line is closed too |
| **Go by what the other process does** | Chosen. A lock, a mapping or an offset in the midst of the file shows a reader. So does any descriptor of a file that the job does more than append to |

On a local disk a refused lease shows that somebody has the file open, even another user. If no such process can be seen, the file is replaced: a silent `tail -f` is the lesser harm.

A file that the rollback does not change is replaced only for a shared lock, and only if it is not empty. An exclusive lock there, or any on an empty file, may be how another program takes turns with the job.
A copy would let both in at once, so the restore waits.

## Archivers

What somebody has taken stays theirs, and the job gets a copy at the old name (`undo/taken_files.hpp`). Missing folders above it are made again. A file that was moved within its file system is found by its inode.
That number may be another file's by now, so the file must have the same birth, or else all the bytes that the job has written since the checkpoint.

To go on in the moved file was rejected: the undo would cut the archive's copy, and the job's later calls by path would miss it.

A file is put back only if the job had closed it: see [what went wrong without that](bugs/open-file-is-swapped-or-split.md).

A file that has been removed must have been kept beforehand (`recording/needed_files.hpp`):

| Option | Verdict |
|---|---|
| A hidden hard link to each file that is open at a checkpoint | It would outlast any crash, on any file system. But every other program sees the link count, and `gzip` refuses the file |
| Copy each such file when the job closes it | A model whose files span checkpoints would write everything twice |
| Give the job a stand-in with holes, since the archiver has the result | HDF5 reads its own file, and would get zeros |
| Take a checkpoint as soon as a file goes | A node cannot cheaply tell the archiver from another node of the job, so an ordinary job could checkpoint without pause |
| **Hold a descriptor, and copy the file only if it loses its name** | Chosen. An undisturbed job pays one `open` for each older file that it changes between two checkpoints, and nothing for a new file |

The descriptor dies with its node, so the tracer looks once a second, and makes the copy at once, on a thread.

**What failed.** An NFS 4 client with a delegation tells the server of no lock, so a probe through a read-only descriptor missed the reader. The probe opens the file for writing.
On FUSE a held descriptor made later renames to the file's old name fail. On NFS 4 the copy of a file that another client had removed could not be made, probably since it opens the file anew. So files are held only on local disks.
A file with a second hard link was put back under one name, which left the job's later writes under the other. It is no longer put back.

**What is left.** Nothing holds a file on a server, or while the job is down. A reader on another client shows only by its lock.
