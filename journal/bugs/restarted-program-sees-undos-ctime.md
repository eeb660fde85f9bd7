# A program that started after a rollback saw the undo's ctimes

**Showed.** A script went on from `ls -tc restart.* | head -1`, and removed the older file. It was killed before its first checkpoint, took the older file the second time, and exited with 0.

**Found by.** Reading [the fix for restored processes](restored-file-looks-newest-by-ctime.md).

**Cause.** Only a restored process has a translator. A rank that goes back to its start has none, and nor has any command that a rank or its script runs.

**Fix.** The tracer edits the results of `stat` and its kin for those (`tracing/change_times.hpp`). A command inherits the filter that traps them from the restored process, and a rank that
starts afresh gets one from its agent. The journal keeps the old ctimes apart from any version, so they outlast later checkpoints, rollbacks and resumes.

**Test.** `test_a_program_that_starts_after_a_rollback_sees_the_old_ctimes`.

**Cost.** After a rollback that has touched any file, each `stat` of such a program stops twice at the tracer, for the rest of the job. Format: one more file in a journal, `ctimes`, which an undo syncs where it syncs its log.

**Left.** A journal keeps the newest 8,192, and adds none on a full disk. Programs outside the job see the true ctimes.

Reproducers: restarted-program-sees-undos-ctime
