# A disk that was full for a moment hid all later reads from a resume

**Showed.** The disk was full while the job only read. Much later the job summed three days, and crashed. The user removed a day, and the resume ended with 0 and a short sum.

**Found by.** A model, testing as a user would.

**Cause.** A short write tore a note in the log of reads, and the reader stopped at it.

**Fix.** What cannot be written stays in memory. The job's next change to a file waits until there has been room for it. A reader goes on after a torn note.

**Cost.** A job now waits for a full working folder even if it changes files only on another disk.

**Test.** `test_reads_on_a_full_disk_are_on_record_before_the_next_result`.
