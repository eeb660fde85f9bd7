# On NFS, `stat` gave the size from before another host's write

**Showed.** Rank 0 took the sizes of all ranks' parts after a barrier, and merged them. Under `--protect` another host's part had 0 bytes, with no fault and status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The tracer lists a folder before its first change there. A client's listing caches each entry's attributes, and those then answered the program's first look.

**Fix.** Every listing of a folder on NFS is counted (`listed_folders.hpp`). The program's next look at each name there asks the server again.

**Test.** `test_files_are_right_through_a_kill_a_full_server_and_a_missing_export`, on NFS 3 and 4.2.

**Cost.** On a host whose kernel has an NFS client, `stat`, `access` and `execve` stop for the tracer. The first look at a listed name takes up to two more calls to the server.

**Left.** Those calls do not stop in a job that began before the kernel's NFS client was loaded.

Reproducers: nfs-stat-gives-size-before-the-write
