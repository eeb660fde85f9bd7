# A full NFS server lost output under `--protect-ignore`

**Showed.** The server was full for a few seconds. Two frames in an ignored folder were empty, with status 0, since the program did not check `fclose`.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The tracer learned of a failed write-back only by syncing a burst, and a file that is ignored or has no name has none.

**Fix.** `UnrecordedWrites` opens such a file on a server before its first write. It syncs it after a second's pause, at each cut and at the job's end, and asks for a rollback if that fails.

**Test.** `test_files_are_right_through_a_kill_a_full_server_and_a_missing_export`, on NFS 3 and 4.2.

**Cost.** An open and a sync for each burst of writes to such a file.

Reproducers: full-nfs-server-loses-ignored-output
