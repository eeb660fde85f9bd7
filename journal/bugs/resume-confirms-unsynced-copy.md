# A resume confirmed a folder that had just been copied, without syncing it

**Showed.** A folder was moved to another disk, and a job confirmed its version on disk there. After a loss of power, all its parity was gone.

**Found by.** The outside check of e21f217d, on the store (model-run).

**Cause.** The job read the parts back from the page cache, and took that for a flush.

**Fix.** Each node syncs the parts that it has checked, the records, and the folders that lead to them. An image in the folder is synced when it is fetched.

**Test.** The last test in `tests/jobs/checkpoints/test_last_flush.py`.

**Cost.** A few syncs at each resume.

**Left.** The job's own files and undo records are not synced if they were copied too.

Reproducers: resume-confirms-unsynced-copy
