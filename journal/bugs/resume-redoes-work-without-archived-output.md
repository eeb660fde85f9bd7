# A resume made a result anew from fewer files

**Showed.** A job summed `day*` into a month's file, and crashed. The user compressed the days. The resume named them as gone, summed what was left over the right result, and ended with 0.
So did the resume that followed a rollback which had been [refused for just that reason](archived-output-is-read-again.md).

**Found by.** An attack on the fix for rollbacks (model-run).

**Cause.** Only the job that had written a log of its reads ever read it, and a rollback removed that log even if it was then refused.

**Fix.** A resume reads the earlier jobs' logs, and is refused before it changes a file. The logs stay until an undo has ended, and are on their way to the disk before the host's next change.
If a name that the job had only listed or examined has gone, the job goes on, says so, and keeps the results that then differ. [The design](../gone-inputs.md) says why, and what is left.

**Test.** `tests/jobs/protected_runs/test_protect_gone_inputs.py`.
