# A rollback backdates a user's edit

**Showed.** The job appended to a file of 2020, and the user edited its first line. After a rollback the edit was there, and the file was dated 2020.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The undo restores the checkpoint's time, though the bytes are not the checkpoint's.

**Fix.** Before the undo, each old file's present time, and the time that each burst of writes found, are compared with those that the job's writes left (`others_times.hpp`). The newest that is provably not the job's is the one that the file gets.
An edit that the undo takes back too, since the whole file had been saved before it, leaves no time.

**Test.** `tests/snapshot/files/test_others_times.py`.

**Cost.** One more look at each old file in an undo. On NFS, one more question to the server at the end of each burst of writes to a file that had bytes at the checkpoint.

**Still open** ([test](../../tests/known_bugs/files/rollback-backdates-edit-of-busy-served-file)). On a file server the job's next write hides the edit's time, unless the job has paused for a second. To ask the server before each write would write the client's cache back each time.
By reading, the time also goes back if the edit came amid another node's burst, if a node was lost in a write to that file, or if the undo was interrupted in it.

Reproducers: rollback-backdates-users-edit
