# A rollback needed an ignored file that the job had removed

**Showed.** A rank had a log open in an ignored folder at the checkpoint, and then removed it. One kill ended the job.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** No removal at an ignored path was recorded.

**Fix.** The journal keeps such a file if a process had it open at a cut, and an undo puts it back. To make it anew, empty, would let the job read holes where it had written.

**Test.** The last in `test_ignored_edge.py`.

**Cost.** Such a file keeps its room until the next checkpoint.

**Left.** The job still ends if another node has removed the file, if it was renamed, or if its disk has no journal and it has over 64 MiB or another host undoes.

Reproducers: removed-ignored-file-ends-job-at-rollback
