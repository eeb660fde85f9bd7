# Leads about protected files

"Read" means that the verdict comes from the code alone.

## Fixed

| Suspected | Verdict |
|---|---|
| A long undo record passes for a torn one | [Fixed](../bugs/long-undo-record-passes-for-torn.md) |
| `rmdir` and `rename` give `ENOTDIR` for `EACCES` | [Fixed earlier](../bugs/refused-rmdir-gives-another-errno.md) |
| A `mkdir` in a read-only folder succeeds after a rollback | Probably [this fixed bug](../bugs/refused-call-shows-hidden-folder.md). Not run |
| `chdir`, `stat` and `execve` miss a folder that was made again | [Fixed earlier](../bugs/remade-folder-missing-on-caching-host.md) |
| A time before 1970 is not restored | Read: `times_for` now rounds down |
| A rollback deletes an ignored log that was rotated to a watched name | Read: the undo moves it back, or keeps it if the name is taken |
| `list_folder` takes `ESTALE` for an empty folder, and `is_fenced` for a fence | Read: both now wait for a missing export |
| Old bytes and the audit's reads go through a stale NFS cache | Read: they now use `open_undelegated`, which passes the cache |
| On NFS 3, a name that another host made in the same tick is recorded as vacant | [Shown, and fixed for an open](../bugs/nfs-name-of-same-tick-looks-vacant.md) |
| On NFS, `execve` runs a program that another host has replaced | [Shown, and fixed](../bugs/nfs-client-opens-replaced-file.md) |

## Open

| Suspected | Verdict |
|---|---|
| A removal that a file server refuses moves the file's ctime | Read: still so for a file that is kept by a link. The refusal cannot be foreseen |
| A write's `EIO` reaches the program, as after a soft mount's timeout | Read: still so, as without `--protect`. A failed write-back also fails the tracer's own sync, which ends the job |
| On a full disk, a woken undoer removes the live folder of locks | Read: still so, if it freezes between the look at the fence and the removal |
| A dead FUSE client's hidden files stay | Read: still so. Its handles mean nothing on another client |
| `stat` differed between two jobs on FUSE | Not run again. The tests' file system believes attributes until the next `open`, which would explain it |
