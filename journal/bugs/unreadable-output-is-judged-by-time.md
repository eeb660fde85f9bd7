# A resume judged an unreadable output by its size and its time

**Showed.** The job had a write-only file open. It was edited while the job was stopped, with its time set back, and the resume ended with status 0.

**Found by** reading.

**Cause.** Such a file has no checksum, and an equal size and time were taken for proof.

**Tried and taken back.** The resume was refused unless the inode and the ctime were unchanged too. But the job's own later write, and its undo, move the ctime.
So every job that crashed after writing to a write-only log needed `--same-files`, though nobody else had touched it.
To give the file a readable mode for a moment was rejected: that moves the ctime at each checkpoint, and a crash would leave the mode.

**Rule.** Before its undo, a resume asks what accounts for the file's ctime: the checkpoint, an earlier undo, a call of the job's, or its last write, which leaves the ctime equal to the time.
The ctime that the job's first write found is judged likewise. If nothing accounts for one, an open file is refused until `--same-files` names it, and a closed one counts as changed.

**Test.** `test_protect_unreadable_outputs.py`.

**Cost.** One `access` for each output at a resume. Somebody's `chmod` of an unreadable output cannot be told from an edit.

**Left.** By reading, an edit still passes between two of the job's writes, after an interrupted undo, or if the job has both written the file and renamed it or set its mode since the checkpoint.
