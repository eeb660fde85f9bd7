# On NFS, a rollback put stale bytes over another host's record

**Showed.** Two hosts wrote records in turn by MPI-IO. After one kill, the end of a record from before the checkpoint was zeros, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The tracer took old bytes from a cached page. Opening a file anew does not drop its pages while any process on the host has it open for writing.

**Fix.** The same as for [the wiped records](nfs-rank-wipes-neighbours-record.md).

**Test.** `test_files_are_right_through_a_kill_a_full_server_and_a_missing_export`, on NFS 3 and 4.2.

**Cost.** None of its own.

Reproducers: nfs-rollback-restores-stale-bytes
