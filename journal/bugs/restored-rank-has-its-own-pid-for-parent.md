# A resumed rank could have its own pid for its parent

**Showed.** `getppid` equalled `getpid` on a host where the new agent had got the rank's old pid.

**Found by.** [The differential test](../generated-processes.md).

**Cause.** Processes outside the job were shown by their real pids, even if a restored process went by the same.

**Fix.** Such a stranger is shown above 4,194,304, as listings of `/proc` already did.

**Test.** `tests/jobs/protected_processes/test_protect_generated_processes.py`.

**Cost.** None.
