# A moved rank saw the status of its new host's copy

**Showed.** `fstat` gave the copy's mode and time, so `cp -p` passed them on. After a change, `stat` gave them too. And `tar` of a folder that only the first host had said "file changed as we read it".

**Cause.** Only look-ups by name were answered, and only for a file that the rank had not changed. Each missing entry that was made again moved its folder's ctime and size.

**Rule.** `fstat` gets the same answer as `stat`. Before the rank changes a copy, that gets the first host's mode and time, by recorded calls that a rollback undoes. A folder shows its status from before the tracer filled it, until something else changes it.
A restored process translates inode numbers itself, so the answer goes to the call that its translator makes.

**Not built.** To set the mode and time at the first look: the host's own ranks and the user see that file too. To set the time at an open for update: Fortran opens each input so, and the file would become one node's own.

**Tests.** `test_protect_moved_answers.py`, "mode and time" to "not executable there", and "tar".
