# On a cluster, SIGTERM dropped the newest version

**Showed.** After `scancel`, or SIGTERM to the launcher, the next job of `recovery.h` restored an older version than had been confirmed.

**Found by.** The outside check of e21f217d, on the store (model-run).

**Cause.** The launcher passed SIGTERM on as SIGINT, which skips the last flush. And a host that got SIGTERM itself just left, trusting the others to go on.

**Fix.** The launcher sends SIGINT only for SIGINT, and waits for the flush. A host leaves only once the version that was the newest at the signal is on disk.

**Test.** `test_sigterm_waits_for_a_slow_last_flush` in `tests/jobs/checkpoints/test_last_flush.py`.

**Cost.** A host that leaves such a job causes one flush.

**Left.** Ranks that outlive SIGTERM to every host run on during that flush, and a version that they save meanwhile is not written.

Reproducers: sigterm-on-cluster-drops-confirmed-version
