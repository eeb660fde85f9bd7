# A hidden folder counted among its parent's links

**What happened.** A rollback [leaves a new folder in place and hides it](../left-folders.md). Its parent's `st_nlink` still counted it, so a program that numbers its runs by that count gave another answer, with status 0.

**The fix.** While any folder is hidden, the results of `stat` and its kin leave the hidden subfolders out of that count. The tracer edits the result. A restored process, which translates these calls itself, asks the tracer.

**Cost.** After such a rollback `fstat` stops for the tracer too. A `stat` of a folder with hidden subfolders lists the journal's notes, and a restored process stops twice for any folder that has subfolders.

Tests: `tests/snapshot/files/test_left_folders.py` and `tests/jobs/protected_runs/test_protect_working_folders.py`.
