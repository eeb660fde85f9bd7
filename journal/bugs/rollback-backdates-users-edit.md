# A rollback backdates a user's edit

**Showed.** The job appended to a file of 2020, and the user edited its first line. After a rollback the edit was there, and the file was dated 2020.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The undo restores the checkpoint's time, though the bytes are not the checkpoint's.

**Fix.** Before the undo, each old file's present time, and the time that each burst of writes found, are compared with those that the job's writes left (`others_times.hpp`). The newest that is provably not the job's is the one that the file gets.
An edit that the undo takes back too, since the whole file had been saved before it, leaves no time.

**Test.** `tests/snapshot/files/test_others_times.py`.

**Cost.** One more look at each old file in an undo. On NFS, one more question to the server at the end of each burst of writes to a file that had bytes at the checkpoint.

## When no record has the edit's time

On a file server the job's next write hides it. So does another node's burst, a node that is lost in a write, or an interrupted undo.

| Way | Verdict |
|---|---|
| Ask the server before each write | It writes the client's cache back each time, and an edit can still fall between the two |
| Leave the new time whenever there is doubt | Every log on a server is in doubt. A restored job that compares times, as `make` does, would go wrong, and so would the check of its inputs |
| A checksum of each old file | Proof either way, but a history file would be read whole after each checkpoint |
| **A checksum of files of up to 64 KiB. A larger one gets its old time, and the later one at the run's end if nothing has written to it by then** | The job nearly always repeats its write, which gives the file a new time anyway |

**Cost.** A node reads a small old file once between two checkpoints, unless it overwrites all of it. A large file that the job does not write again ends with a new time, though nobody may have edited it.

Reproducers: rollback-backdates-users-edit, rollback-backdates-edit-of-busy-served-file
