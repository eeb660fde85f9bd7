# A resume judged an unreadable output by its size and its time

**Showed.** The job had a write-only file open. It was edited while the job was stopped, with its time set back, and the resume ended with status 0.

**Found by** reading.

**Cause.** Such a file has no checksum, and an equal size and time were taken for proof.

**Fix.** Only an unchanged inode and ctime prove it. Otherwise the resume is refused, and names `--same-files`.
To give the file a readable mode for a moment was rejected: that moves the ctime at each checkpoint, and a crash would leave the mode.

**Test.** `test_protect_unreadable_outputs.py`.

**Cost.** A job that has crashed after writing to such a file needs that flag too, since the undo moves the ctime.
