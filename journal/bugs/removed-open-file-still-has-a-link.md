# `fstat` of a removed file counted the journal's link

**Showed.** A rank took a lock on a file that its last holder had removed, found `st_nlink` to be 1, and went on. Two ranks held the lock, with no fault.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** A removed file was always kept by a hard link.

**Fix.** Its bytes are saved instead if a process may have it open (`open_elsewhere.hpp`). On a local disk a lease tells that. On a file server it is assumed of files of up to 64 KiB, and of those that the node has locked.
To edit the results of `fstat` instead would stop every such call, and need each node to know the others' links. A symbolic link with two names is restored from the other name.

**Test.** `test_removed_open_files.py`.

**Cost.** The copy, and a new inode after a rollback. Removing a small file on NFS takes one or two more calls.

**Since.** The link still counted for another user's file, if there was no room for a copy, and for an unlocked file on FUSE, or a large one on a server. The tracer now [takes it off the result](removed-file-of-other-user-keeps-a-link.md).

Reproducers: removed-open-file-still-has-a-link
