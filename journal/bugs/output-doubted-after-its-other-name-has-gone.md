# An output was doubted after its other name had gone

**Found by** `test_a_resume_doubts_exactly_the_outputs_that_somebody_else_has_changed`.

**Showed.** One node made a file, and another wrote to it by a hard link. Once that link had been removed or its folder renamed, a resume said that somebody had changed the file, and ended the job if it opened it.

**Cause.** The first node's state counted as outdated only while both names led to one file.

**Fix.** If the newer name has gone, and the older one still has that inode, it inherits the newer state and is compared with that.

**Cost.** None.

**Test.** The seeds 13, 15 and 17 of that test.
