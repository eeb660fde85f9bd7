# Two jobs in one folder got each other's bytes

**Showed.** Two jobs each lost a node at the same moment. One renamed the other's copy over its own output, and exited with 0.

**Found by.** The review of b32fbab.

**Cause.** Every undo made its copies under the name `.tocsin-copy`, and undid an exchange by way of `.tocsin-exchange`.

**Fix.** Both names are random. An undo logs a copy's name before it makes it, so the next can remove what an interrupted one has left.

**Test.** `test_jobs_in_one_folder_share_no_temporary_name`, in `tests/snapshot/files/test_names.py`.

**Cost.** Format: an undo's log has one more kind of record.

Reproducers: two-jobs-share-tocsin-copy
