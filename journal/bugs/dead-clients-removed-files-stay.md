# A dead NFS client's removed files ended the job

**Showed.** Ranks kept removed scratch files open on NFS, and one host lost power. If the rank's folder was older than the checkpoint, the program's own `rmdir` later failed.
If it was newer, the rollback was refused, since "somebody else has made" a file in it. And a restore took the survivors' scratch files for inputs that somebody had changed.

**Found by.** The first runs on real NFS, in emulated machines.

**Cause.** An NFS client removes an open file by renaming it to `.nfsXXXX`, and removes that name at the last close. A dead client never does.

**Fix.** A node logs the file handle of each file that it removes on a file server, and at each checkpoint those of the removed files that it still has open.
An undo first removes the hidden names that have a handle of a fenced node's (`undo/hidden_files`). A descriptor with a hidden name is no input.

| Option | Why not |
|---|---|
| Remove every `.nfsXXXX` in the job's folders | It may be the open scratch file of another program |
| Go by the inode number, which the name contains | A server gives a freed number to the next new file, whoever makes it |
| Log the hidden name itself | Only a listing after each removal would tell it |

**Test.** `test_the_removed_files_that_a_dead_client_had_open_go` in `tests/jobs/in_guests/test_protect_nfs.py`, on real NFS 3.

**Cost.** One more record in the same write for each removal, and one sync at a checkpoint for a node that has such files open. After a node's loss, the undo lists each folder in which that node has removed a file.
FUSE's handles differ from one client to the next, so a dead client's `.fuse_hidden` files still stay. So does a hidden name in a folder that `--protect-ignore` names, if it is newer than the last checkpoint.
