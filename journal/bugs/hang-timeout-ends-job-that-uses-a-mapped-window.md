# `--hang-timeout` ended a job that worked through a window within one node

**Showed.** Its ranks made 400 atomic operations a second, and the status was 124. The reproducer is `hang-timeout-ends-job-that-uses-a-mapped-window`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Progress was counted by the transport of messages, which such a window does not use.

**Fix.** Each access to a window or an MPI file counts where it begins, but for a read of the same place as before (`hang-timeout-misses-poll-of-a-window`).

**Test.** `test_so_does_one_that_sends_no_messages` in `tests/jobs/protected_jobs/test_protect_hang_timeout.py`.

**Cost.** One load and one store for each access. A rank that polls a window on another node still counts as getting on.
