# A rollback deleted what a user had added to the job's file in an ignored inbox

**Showed.** The job made an empty queue in an ignored folder, the user added a line, and the job moved the queue out. After a kill the line was nowhere, with status 0.

**Found by.** The outside check of the fixes after 0.3.0, on protected files (model-run).

**Cause.** Whatever lay at a path that the job had made counted as its own.

**Fix.** A node follows the stamp of each such file through its own writes (`own_ignored_files.hpp`), and logs it as the version ends. Unless the moved file has that stamp, the undo keeps its bytes until the job has written them again.
Keeping them always would have left a kept file for each result that a job drafts in an ignored folder.
The undo also took the journal's own link for another name of the file, and so kept nothing if the job had removed it since.

**Test.** `test_what_a_user_has_put_into_the_jobs_own_file_there_is_kept` and the next.

**Cost.** Two looks at the inode for each write to a new ignored file. If the job has mapped it, or a second node has written it, a rollback copies it.

**Left.** On a file server only the size is followed, so an edit in place that keeps the size is missed.

Reproducers: rollback-deletes-users-file-at-ignored-name-that-job-made
