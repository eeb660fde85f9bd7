# A resume judged an unreadable output by its size and its time

**Showed.** The job had a write-only file open. It was edited while the job was stopped, with its time set back, and the resume ended with status 0.

**Found by** reading.

**Cause.** Such a file has no checksum, and an equal size and time were taken for proof.

**Tried and taken back.** The resume was refused unless the inode and the ctime were unchanged too. But the job's own later write, and its undo, move the ctime.
So every job that crashed after writing to a write-only log needed `--same-files`, though nobody else had touched it.
To give the file a readable mode for a moment was rejected: that moves the ctime at each checkpoint, and a crash would leave the mode.

**Fix.** Not fixed. The undo would have to note the ctime that it leaves, and the journal the one that the job's last write left.

**Test.** `test_protect_unreadable_outputs.py`. The case with the edit is expected to fail.
