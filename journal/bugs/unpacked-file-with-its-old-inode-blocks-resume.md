# A file from an archive blocked the resume if it got its old inode number

**Showed.** A crashed job's folder was archived, removed and unpacked. In 4 tries of about 55 the resume said that somebody else had changed an output, and the user's word did not help.

**Found by.** An independent tester of the operator's tools.

**Cause.** The same inode, size and time with a later ctime pass for an edit that somebody has hidden. ext4 gives a freed number to the next new file.

**Fix.** If the undo records are a copy themselves, a file that was born after the job's last change to it is judged as [any other copy](archive-of-crashed-job-is-refused.md).

**Test.** `test_a_file_from_an_archive_may_get_its_old_inode_number` in `tests/jobs/protected_runs/test_protect_lost_runs.py`.

**Cost.** None.

Reproducers: unpacked-file-with-its-old-inode-blocks-resume
