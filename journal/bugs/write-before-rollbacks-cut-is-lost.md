# Somebody else's write is lost just before a rollback cuts the file

**Showed.** A file server took a second to truncate a log. A line that was appended meanwhile was nowhere afterwards, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run). The documents had listed it as a limit.

**Cause.** The undo looks at the file and then cuts it. A file server gives no lease, and Linux has no truncation that depends on the file's size or time.

**Still open.** These ways were thought through:

| Way | Against it |
|---|---|
| Keep the old inode, and cut a copy | Each rollback on a file server would copy every output whole. `tail -f` would stop following, and a program on another host that has the file open would write to the kept one, which is dropped at the job's end |
| Put a stand-in at the name during the cut | Open descriptors and other clients' cached names still lead to the original |
| Take the right to write away during the cut | The other program's `open` fails, so its line is still nowhere. Open descriptors and root write all the same |

**Tried, and dropped.** The first way was built for every old file on a file server. The line was still lost, since the undo went on to truncate the copy, which had the name by then. With the copy cut before it took the name, the reproducer held.
But a reader that had the log open, as `tail -f` has, went on seeing the lines that the rollback had taken back, and none of the new ones. That would strike every rollback on a file server, for a loss that takes a write within one call to the server.

Reproducers: write-before-rollbacks-cut-is-lost
