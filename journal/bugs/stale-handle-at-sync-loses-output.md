# A stale handle at a sync was taken for a removed file

**Showed.** An export was gone for 3 s just after a write. A checkpoint was confirmed, a rank was killed, and that record ended as zeros, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The client drops writes that get `ESTALE`, and `sync_file` passed over that error. So did listings, the check of the fence, and the search for a written file's name.

**Fix.** `ESTALE` means removal only if the export answers, and has no such file (`stale_handles.hpp`). Otherwise the tracer waits for the export as it does for room, and the job rolls back. So it does if the program's own write or `fsync` gets that error.

**Test.** `test_files_are_right_through_a_kill_a_full_server_and_a_missing_export`, on NFS 3 and 4.2.

**Cost.** None without such an error.

**Left.** A call by path that the program makes while the export is gone fails, as it would without `--protect`. If the client has given up an open undo log for good, the job ends and names it.

Reproducers: stale-handle-at-sync-loses-output
