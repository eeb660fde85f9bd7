# Somebody else's write was lost just before a rollback cut the file

**Showed.** A file server took a second to truncate a log. A line that was appended meanwhile was nowhere afterwards, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run). The documents had listed it as a limit.

**Cause.** The undo looks at the file and then cuts it. A file server gives no lease, and Linux has no truncation that depends on the file's size or time.

**Tried, and dropped.** Each old file on a file server was undone in a copy. The line was still lost, since the undo went on to truncate the copy, which had the name by then. With the copy cut before it took the name, the reproducer held.
But a reader that had the log open, as `tail -f` has, went on seeing the lines that the rollback had taken back, and none of the new ones.

**Fix.** A file that cannot be leased is moved aside while the undo changes it (`aside.hpp`). A writer then makes a new file, which is kept. [The options and the cost](../cutting-without-a-lease.md).

**Test.** `test_unleased_files.py`, and `tests/jobs/in_guests/test_protect_nfs_outsiders.py` on NFS 3 and 4.2.

**Left.** [A write through a descriptor, or a name that an NFS client has cached](../limits.md#a-write-to-an-inode-that-the-undo-cuts).

Reproducers: write-before-rollbacks-cut-is-lost
