# Unlinked files that came and went were taken for one that stayed

**Showed.** Ranks kept rotating one log, with no fault. Under load, several tries at a checkpoint in a row found an old log open
and without a name, and the job was ended.

**Found by.** The independent check of the promises, in one run of two.

**Cause.** An obstacle was known by its text, and each of these files had had the same name. By reading, a new file with an old
one's name and inode number could also pass for one that nobody else held.

**Fix.** An obstacle also has a subject, which for a file is made of its inode and its birth.

**Test.** `test_unlinked_files_that_come_and_go_only_put_checkpoints_off` in `tests/jobs/protected_files/test_protect_names.py`, which fails on
the old code.

**Cost.** A job that always shares some such file runs on without checkpoints, and says so.

Reproducers: racing-renames-end-a-faultless-job
