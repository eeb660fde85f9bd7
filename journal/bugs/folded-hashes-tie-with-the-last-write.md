# A rollback kept the job's own bytes beside its last rewrite

**Showed.** Nobody had touched the file, but up to two blocks of it went to the kept folder, and stayed there if the job then wrote other bytes. It took a file server, a truncation or an edit elsewhere in the file.

**Found by.** `test_rewrites_are_undone_and_only_edits_are_kept`, in 3 of its first 12 cases.

**Cause.** A fold gave its records the time of the newest write, whose record stays in the log. If the undo took that write back first, the folded record no longer matched, and counted as a newer write that somebody had replaced.

**Fix.** Folded records are one nanosecond newer.

**Cost.** None.

**Test.** The same.
