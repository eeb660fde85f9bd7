# A rollback dropped a user's edit of a mapped file

**Showed.** A user edited a file that the job had mapped. The job acted on the edit and overwrote it. After a rollback the edit was nowhere, and the status was 0.

**Found by.** The outside check of e21f217d, on files (model-run).

**Cause.** Stores through a mapping are not seen, so [nothing was saved](rollback-reverts-users-edit-of-rewritten-file.md) between the edit and the store.

**Fix, in part.** The tracer watches each mapped file with inotify, and saves it again after each write that is not its node's own (`edit_watch.hpp`). The undo keeps what differs from the checkpoint, unless another node has written to that file by a call.

**Test.** `test_a_write_to_a_mapped_file_is_kept_unless_it_is_the_jobs`, in `test_overwritten_edits.py`.

**Cost.** One inotify instance on each node that maps a file. Between two checkpoints, at most four more copies of the file, or 64 MiB of them. Every write to a mapped file stops for the tracer: the outside check of a61e0e5b (model-run) found that a grant hid all edits.

**Left** ([why it stays](../limits.md#an-edit-that-the-job-overwrites)). Linux gives no event for an edit through the user's own mapping, or from another host. And the job may overwrite an edit before the tracer has read it. Edits beyond those copies, or beyond 1,024, are not saved.
To stop each store instead would need the mapping to be write-protected again after every one.

**Tried, and dropped.** The tracer also saved the file at inotify's `IN_CLOSE_WRITE`, which comes when the editor unmaps it. The reproducer then held in 9 runs of 10, since the job may overwrite the edit first.
But that event does not say who has closed the file. An undisturbed job that mapped its own file, stored and unmapped three times had all three values kept and reported as somebody else's. And an editor that keeps its mapping gives no event at all.

Reproducers: rollback-drops-written-edit-of-mapped-file, rollback-drops-edit-of-mapped-file
