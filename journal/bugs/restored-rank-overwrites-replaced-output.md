# A restored rank wrote into another file that had taken its output's name

**Showed.** The user moved an open output aside and put a file of their own there. After a kill the rank wrote into that file, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** An image has only names, and only the files that a process could read were compared.

**Fix.** Each cut notes the inodes of written files, open folders and working folders (`held_inodes.hpp`). A restore follows one that has been moved nearby, and ends the job if it has been replaced and is gone.
A search of the whole file system took 17 s for a file that was gone, so only its folder and the working folder are searched.

**Test.** `test_protect_moved_outputs.py`.

**Cost.** One look at each such path at each checkpoint, which is two calls on NFS. The nodes' notes have format 5.

**Left.** Ignored paths are still opened by name. So is a folder that was removed and made again on a shared file system other than NFS, where its number need not last.

Reproducers: restored-rank-overwrites-replaced-output
