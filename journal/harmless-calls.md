# Calls that may land after their node is lost

**Problem.** No fence stops a call by path that is already in the kernel. So a rollback ended the job if a silent node had been in any such call: 4 of 31 losses on a folder that caches as NFS does.
Most were a model reopening its log, or the undo's own calls.

| Call | Option | Verdict |
|---|---|---|
| `open` with `O_CREAT`, of a file that exists | Let the undo pass over it | Wrong: landing late, it makes the file again after the job has removed or renamed it |
| | **Run it without the flag, and again with it if it fails** | It then changes nothing, so it needs no record and no lock either. The flag is put back in the register before any signal is delivered |
| The undo renames a file back, or links a removed one | Link straight from the undo's bin | A `link` that has looked up its source lands even after the bin has gone |
| | **Link into the bin, and rename out of it** | The fencer removes the bin, and a late `rename` fails. A rename back becomes four calls in place of one, and leaves both names for a moment, which the next undo recognizes |
| The undo puts a copy in place | **Nothing** | It was harmless already, since the next undo first removes the copy |
| The undo hides a folder | **The fencer removes the drafts of notes** | The node looks for the fence between writing a draft and renaming it |
| The undo removes its records | **Through the bin** | A node that woke here would have removed the next version's `kept.INODE` |
| The undo renames a folder back, or makes a folder, a link or a file anew | Through the bin | Wrong: the fencer empties a bin, and the journal goes when the job fails, so the user's files could be lost. And a new folder would inherit the journal's group and quota |
| | **Through a hidden folder beside it** | The next undo completes the move and removes that folder, and a late `rename` fails |
| The undo sets a mode or an extended attribute back | Go on if the call is seen to have landed | Wrong on NFS: a client that never got the reply sends the call again when its network heals |
| | Move the file into a hidden folder first | No help: the call is bound to the inode once its path has been looked up |
| | **The next undo replaces that inode** | A file by a copy. A folder by a new one, into which its entries are moved |

**Cost.** A step that cannot go through the bin now syncs the undo's progress twice on a file server, where it did once. Rollbacks were not timed.

## The program's calls

A model that replaces a file in every step is in such a call much of the time: with no aim, the fifth pause of a host ended its job.

| Where | Option | Verdict |
|---|---|---|
| A local disk | **The undo kills the silent node's tracer, and waits until its processes have gone** | Built. Nodes that share a local disk share a kernel. It costs nothing until then, and covers every call. A lock in the journal shows a tracer that is dead already |
| A file server | Give the call a path through a link that the fence removes | No help once the request is on its way, which is where a cut cable holds it |
| | Replace the folder, so that the request's handle is stale | Strands whoever works in it, and that is usually the user's shell |
| | Rename by a link and then a removal | An open descriptor ends on a hidden name, and a checkpoint would take its file for removed |
| | A hidden folder beside the name, for each call | Three more calls each, and `rsync` and `find` trip over folders that vanish |
| | **The tracer makes the call, through one folder in the journal or a draft beside the name** | Built: `tracer/fenced_calls.hpp`. A new file is drafted beside its name, to inherit that folder's group, access list and layout |
| | The same for the rename of any file | If the whole job is killed between the two renames, the file is left in the journal. That is no loss only for one that is newer than the checkpoint |
| | The same for `mkdir` | NFS has no rename that refuses to replace an empty folder, and scripts use `mkdir` as a lock |
| A write to a file with hard links | **The copy takes each of its names** | Built |

## What is left

The rename of any file was sent through the passage in a trial. A silent node then ended no job at any step of it. But a node that was killed between the two renames left the file's only copy in the journal, under a number, so that was dropped.
`test_nor_should_the_rarer_calls` in `test_silent_callers.py` shows three of the calls that are left, and is expected to fail.

Only a file server has these, or a local disk whose nodes are in different pid namespaces. These calls of the program still end the job:

- Any call on a folder, a call that makes a link or a special file, and one that sets a mode, a time or an attribute.
- The rename of a file that this node has not made since the checkpoint, and `renameat2` with a flag.
- The removal or replacement of a file that is open on that host, since the client first renames it to a hidden name.
- `openat2`, and the creation of a file that its owner may not read and write.
- A write to a file that has a hard link which cannot be found or replaced.

So do these calls of an undo:

- Setting the flags of `chattr`, or the attributes of a file with hard links, a symbolic link or a pipe, which no copy can stand for.
- Setting the attributes of a folder in which a process works, or that is read-only or holds a read-only folder. Making or renaming a read-only folder: Linux moves a folder to another parent only if it can be written.
- Removing a folder that an earlier rollback has left hidden, when something else needs its name.

A node that wakes may still set the time of one folder or link back, and may make an empty hidden folder, which it removes at once.

`test_silent_undoers.py` holds an undo before each of its calls in turn, lets another node finish and the job go on, and then releases the call.

## Fencing a file server's client without a copy

A client's dirty pages name the file by its handle, which is good for as long as the inode lives. So the job must go on in another inode, unless the late write can be ruled out.

| Option | Verdict |
|---|---|
| Take the right to write away | A server lets the owner write whatever the mode |
| Wait out the NFS 4 lease | 90 s, and as far as we know a client that holds no lock opens the file again and writes |
| Skip the copy if the server has every write that the node's log shows | A write whose reply was lost is sent again when the network heals |
| Let the write land, since the job will write the same bytes | Not if they hold a time, or are overwritten later. And a client writes whole pages, with its neighbours' stale bytes |
| Move the file piece by piece from its end, cutting the original as it goes | Needs no room, but a job that fails meanwhile leaves confirmed data in two halves |
| **Have the server copy, and read only what was written since the checkpoint** | Built |

`copy_file_range` is a clone on NFS 4.2 over XFS, Btrfs or ZFS, and a copy inside the server on any other NFS 4.2. But the undo still read the whole original, to hash it for the kept folder.
Over 64 MiB it now hashes only the ranges that the job has written: under 1 MiB is read of a 65 MiB file (`test_large_files.py`). At the job's end the original goes if its ctime has not moved,
or if each of its bytes has a hash or is still in the live file. So it stays kept only if the lost node did write late and the job has also overwritten older parts since.

Without clones, as on NFS 3, Lustre and GPFS, the copy still takes the whole file's time and room.
